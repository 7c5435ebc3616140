# operator-7: a process that returned after a halt signed beside its replacement

Found by an independent tester (a model) of restores, in [the fix for a returning process](bug-k23-duplicate-process.md#the-original-returns). Two of four validators were paused, restored elsewhere, and continued just after the root had resumed. They had
missed under 3 s of the chain, and 2 of 4 networks had a ban.

**Cause.** Only 3 s of missed blocks suspended a process.

**Fix.** A root loop that has not run for 3 s suspends the process too. `TestProcessThatWasPausedDuringAHaltAsksItsWitnesses` failed before, and the tester's script passes in 4 of 4 networks.
