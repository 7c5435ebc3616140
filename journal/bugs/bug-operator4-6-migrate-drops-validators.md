# operator4-6: `migrate` drops added validators and those with replaced keys

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `migrate` succeeded, and the cluster never started. It could also advise a rollback although an added validator held the shard.
- **Cause.** It listed as many directories as the old genesis had validators, and matched them by that genesis's identities.
- **Fix.** It reads every directory in `validators/`, identifies each by its key files, copies all of those, and gives a joiner the new genesis. The check for a root quorum outside the cluster uses the same keys.
- **Test.** `TestClusterKeepsAddedValidatorsAndReplacedKeys` failed without the fix.
