# operator-12: after one exit, a production network of 64 could not move

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**Symptom.** After the stop, `ledger import` refused 63 validators, and likewise any `--remove-validator`. So a small network could neither upgrade nor recover from lost keys.

**Cause.** A running network grants exits down to 75% of its genesis seats, but every production genesis needed 64.

**Fix.** Only a genesis without predecessors needs 64. The limits on the risk of a forgery, a fork and a captured beacon still hold, and a move [seats released validators](bug-move-seats-released-validators.md) only where the genesis needs them.

**The promise is weaker,** because it cannot be kept for a move. Refusing exits below 64 would not help a network that has lost keys, or one of an earlier release.
Adding validators in the import would bypass bonds and the limit on admissions. A refusal leaves every balance unusable.

**Test.** `TestSuccessorOfAProductionNetworkMayHaveFewerValidators` fails without the fix.
The tester's script passes (one run).
