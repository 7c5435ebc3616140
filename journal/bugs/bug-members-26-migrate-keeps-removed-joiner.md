# members-26: `migrate --remove-validator` ignored a joiner

Found by an independent tester (a model) of membership, on real processes.

**Symptom.** Two of 6 validators had joined and were lost. The command reported that nothing was changed, and the root stayed halted.

**Cause.** `isUpToDate` looked for the identities only in the genesis.

**Fix.** The command also reads the seats of the last root state. An identity without a seat in either still changes nothing, so that the command can be repeated.

**Cost.** One more read of the root chain.

**Test.** `TestMigrateRemovesAValidatorThatJoined` failed before.
The tester's script passes (one run).
