# operator-36: a hard link keeps `first-start` valid

- **Found by** an independent tester (a model) of the root, on real processes, in the fix for [operator-32](bug-operator-32-restored-first-start.md).
- **Symptom.** A root quorum restored backups that `cp -al` had made before the first start, and started a second chain from the genesis.
- **Cause.** A hard link has the ID of its file, and the validator only removed its own link.
- **Fix.** It empties the file first. So it does with `unused-keys` and the permit of `validator resume`.
- **What remains.** If the file cannot be emptied, as when it is read-only, it is only removed.
- **Test.** `TestS6UsedPermissionsAreRemovedAndEmptiedInHardLinks` failed for all three files. The tester's script failed before, and passes.
