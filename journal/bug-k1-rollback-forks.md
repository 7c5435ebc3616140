# K1: a rolled-back root quorum forks

- **Found:** known from the journal.
- **Cause.** The marker held only an epoch and was written up to half an epoch late. A damaged one counted as epoch 0, and a failed
  write was only logged.
- **Fix.** The marker holds the newest final view and logged vote, and is written each second. A log behind it, or a missing or
  damaged marker, is a loss of votes (`bug-n2-restored-quorum-forks.md`). A failed write stops the validator. The data directory
  records the creation time of one of its files, which a restore from an archive changes, so restoring the marker too is detected.
- **Test.** The cases with old data in `TestS6RestoredQuorumDoesNotContinueAnOutdatedPeer`.

## What remains

**A block-level snapshot of data and marker** (`TestS6SnapshotsOfAQuorumKeepFinalBlocks`, expected to fail). Compare two runs. In one,
a quorum loses power at time T and restarts, and the others are down. In the other, it runs on, is reverted to T, and the others are
down. Disks, metadata, clocks and messages are equal, so no node can act differently, and the first run must resume. Only a
counter outside the machine, or waiting for every validator after each restart, could separate them. A snapshot of the data alone
from after the marker's last write is the same case.

**No honest holder in the known registry.** If every holder of the last blocks is wiped or faulty, or joined after the newest state
that any restored validator can reach, and all markers are old, the run equals one in which those blocks never existed.
