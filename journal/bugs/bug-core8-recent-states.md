# core8-1 and core8-2: a rolling restore lost history, and left no state to download

**Found by** an independent tester (a model) at 89065182, before any release. Both came with the downloads of [recent states](../experiments/member-return.md), which broke an unwritten assumption:
a member that has downloaded a state holds a checkpoint, and every block after it.

| Id | Symptom | Cause | Fix | Test, which failed without it |
|---|---|---|---|---|
| core8-1 | Four validators were restored in turn, each after `/ready` and `the archive is complete`. Nobody had heights 1-343 afterwards. | The archive counted the blocks after the newest checkpoint as coming from state sync, which now skips them | A gap ends at the state that the validator has. The archive is complete only once that state is near the head, or the validator is light. | `TestArchiveIsIncompleteWhileStateSyncMaySkipBlocks` |
| core8-2 | After the same restore, and without load, a wiped validator found no state until the next epoch | Nobody held a checkpoint, and recent states were served only under load | Members always serve them. Without load, a download tries one after peers have refused every checkpoint, or have supplied no next block for 8 s. | `TestIdleShardWhoseOnlyHolderHasNoCheckpointIsDownloaded`, `TestIdleShardWhoseOnlyHolderLacksTheNextBlocksIsReached` |

The first fix of core8-2 still failed its script: that validator had the genesis state, so it waited for blocks and never began a download. It is now ready after 12 s. Each script was right once.

**Rejected:** recent states only for processes that had reached the head before. Members that are cut off in turn would still leave no checkpoint, and restarts would lose the gain.

**Cost.** An idle member keeps two more states, which share nearly all of their memory. A validator of d197c9fd cannot download a recent state, so among such holders it waits for the next epoch.
