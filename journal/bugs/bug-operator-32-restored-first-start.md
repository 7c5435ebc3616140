# operator-32: a restored `first-start` file starts a second chain

- **Found by** an independent tester (a model) of the operator's tools, on real processes.
- **Symptom.** After a move, the operators named a new data directory, which the documented backup does not exclude, and backed up before the network had a quorum.
  Three of four later restored those backups while the fourth was down. They started from the genesis again, and a settled payment was spent twice.
- **Cause.** Any file named `first-start` was a permission, for ever. With no votes in the data or the marker, it overrode the checks for copies.
- **Fix.** The file holds its own file ID, as `unused-keys` does, so a copy is invalid. The first final block removes it, because a restore in place would keep the ID.
- **Cost.** A founder that copies its data directory before the network's first start must repeat the command. The log says so.
- **Test.** `TestS6RestoredFirstStartFileStartsNoSecondChain` failed for both kinds of restore. The tester's script failed before, and passes in its three variants and its control.
- **What remains.** A disk snapshot from before the first block keeps the file's ID. That is [K1](bug-k1-rollback-forks.md).
- **The same mistake elsewhere.** [The permit of `validator resume`](bug-operator-35-restored-resume-permit.md), and [hard links](bug-operator-36-hard-link-keeps-first-start.md).
