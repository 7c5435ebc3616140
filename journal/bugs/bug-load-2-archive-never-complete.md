# load-2: `the archive is complete` was never logged after pruning

A lead from reading the code, reproduced in a test. The manual tells operators to wait for that line before they replace the next disk.

**Cause.** The line needed every block of the validator's share, and every holder set. If the other holders had pruned a block under their size
limit, or had all lost it, the wait lasted until the block expired, for up to a day and without a message. With equal limits it ended
in the test, because the validator then pruned past the gap itself.

**Fix.** A gap no longer delays the line once every holder of each of its epochs has denied that epoch's last missing block. Holders prune
their oldest blocks first, so they have none before it. Likewise for holder sets that every polled peer lacks. The line reports both, and
the retries continue. A silent or busy holder still delays it, and from the seventh attempt a warning says so.

| Rejected | Reason |
|---|---|
| Give up after some attempts | The last holder may only be stopped, and the operator would then replace its disk. |
| One gap for each epoch | A day has over a thousand, each with its own retries. |

**Limit.** If all holders have lost the end of an epoch to damage, the line can precede the copy of blocks from the middle of that gap.

**Tests.** `TestArchiveCompletesWithoutBlocksThatNoHolderHas` failed in its three cases without the fix.
`TestArchiveIsIncompleteWhileTheLastHolderIsSilent` guards against a line that comes too early.
