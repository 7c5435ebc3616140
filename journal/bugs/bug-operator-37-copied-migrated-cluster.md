# operator-37: a cluster that is copied between `migrate` and `cluster up` does not start

- **Found by** an independent tester (a model) of the root, on real processes. It is a cost of the fix for [operator-32](bug-operator-32-restored-first-start.md).
- **Symptom.** No validator became ready, and `cluster up` named no remedy. No data was lost.
- **Cause.** The copied `first-start` files are invalid, and `cluster up` cut each validator's problems after 100 characters.
- **Fix.** It prints them in full, including the command to run. The manual says when to copy.
- **What remains.** The copy still needs that command, because a validator cannot tell it from a backup of a network that has run since.
- **Test.** `TestClusterUpNamesTheMissingFirstStartPermission` failed before. The tester's script passes.
