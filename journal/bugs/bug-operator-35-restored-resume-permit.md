# operator-35: a restored permit of `validator resume` starts a second chain

- **Found by** an independent tester (a model) of the root, on real processes. The fix for [operator-32](bug-operator-32-restored-first-start.md) had noted the case, and wrongly left it as too narrow.
- **Symptom.** Three of four operators backed up with `data/` just after a correct `validator resume`. They later restored that while the fourth was down. The old permit ended their loss of votes, and a settled payment was spent twice.
- **Cause.** The permit named no file ID, and nothing removed it.
- **Fix.** It holds its own file ID, as the epoch marker does. Every validator removes it once a later block is final, because a restore in place would keep the ID.
- **Cost.** One attempt to open the file for each root block. After a copy of `data/`, the command must be repeated, and the log says so.
- **Tests.** `TestS6CopiedResumePermitIsRefusedUntilTheCommandIsRepeated` fails without the comparison of IDs, and `TestS6UsedPermissionsAreRemovedAndEmptiedInHardLinks` failed before the fix. The tester's script failed before, and passes.
- **What remains.** A disk snapshot keeps the ID. That is [K1](bug-k1-rollback-forks.md).
