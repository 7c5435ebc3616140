# A restored light validator logged `the archive is complete` too early

**Found by** an independent tester (a model), before any release: a validator with 0.03 cores logged the line with 3 of 24 MB.
Operators restore the next machine after that line, so a series of restores could lose history.

**Causes.** Each one alone fails a case of the test.

| Cause | Fix |
|---|---|
| A gap ended at the newest checkpoint, because state sync brings the later blocks. It brings none to a light validator, so up to an epoch was missing. | Without state sync, a gap reaches the shard's head at the first root block after the start. That covers every block of the lost disk. |
| Completion checked the gaps of the latest copy attempt. A machine that trails the root makes no attempt, so it had no gap at all. | It checks the current gaps. |
| Blocks that the validator had executed before it became light stayed in the recorder, and a gap ends before those. | A light validator writes them at once, and so does one of a closed shard. Completion waits for that write. |

**Rejected:** a gap that reaches the current head. It would never close under load. The later blocks have had a quorum of other holders since the restore, and the light validator copies them at the next checkpoint.

**Cost.** A light validator copies up to an epoch of blocks earlier than before. One that cannot copy its share as fast as it grows never logs the line.

**Test.** `TestRestoredLightValidatorHasItsOldBlocksWhenItsArchiveIsComplete` requires every file of the old disk at that line. Its three cases failed without the fix.

The tester's script did not get past its set-up in two runs, with 0.03 and 0.06 cores: the restored validator never reached the root's head. The host took about a third of the cores' time. So the fix is unconfirmed on processes.
