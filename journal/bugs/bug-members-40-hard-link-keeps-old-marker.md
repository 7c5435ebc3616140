# members-40: a hard link keeps an old epoch marker valid

- **Found by** an independent tester (a model) of membership, on real processes. It is a sibling of [operator-36](bug-operator-36-hard-link-keeps-first-start.md).
- **Symptom.** A root quorum restored backups that `cp -al` had made. None logged a loss of votes, and a settled payment was spent twice.
- **Cause.** A write only renamed a new marker over the old one, whose file survived in the backup with its ID.
- **Fix.** Once the rename is durable, the validator empties the replaced file if a link to it remains. Such a backup then has a damaged marker, which is a loss of votes.
- **Rejected on paper.** Emptying every replaced marker would damage the copy that [the documented backup](bug-lead-6-backup-exits-with-1.md) is reading.
- **Cost.** A backup of hard links loses its lower bound on the head.
- **Test.** `TestS6ReplacedMarkerIsEmptiedOnlyInHardLinks` failed before. So did the tester's script, which passed twice afterwards, and in its control.
