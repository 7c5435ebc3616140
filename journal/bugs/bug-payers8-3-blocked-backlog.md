# payers8-3: a payee's stall expired transfers that d197c9fd settled

**Found by** an independent tester (a model) at 6b495b29, before any release. After a stall of 22 s at the payees' committee, 740-7,367 of 50,000 transfers expired.

**Cause.** Refusals took the [new window's](../decisions/client-window.md) size to 0. The least window of 1,024 hid that, but the size grew from 0, so the window stayed at its least value for two more round trips.
At the tester's commit, that least value was also only 256.

**Fix.** The size grows from the least window. In the test's fixture, the backlog drains in 10 s instead of 12, second by second as with d197c9fd (simulated).

**Test.** `TestL6BacklogForAStalledDestinationDrainsWithinTenSeconds`. Without the fix, 37,770 of its 50,000 transfers were final in time. The script was right once.

## A second cause

With that fix, the script still failed in 2 of 6 runs, with 121 and 1,374 expired transfers. A refused transfer returned to the front of the backlog, and retry delays differ,
so the oldest ones sank behind newer ones until they yielded as expiring. The fixture's test does not show it. Returned transfers now wait in a heap, by their order of submission.

| Client (measured, 2 shared cores) | Longest latency in each run, in seconds |
|---|---|
| d197c9fd | 25.1, 25.2, 25.2 |
| Before, beside those runs | 30.5, 30.3, 30.3 |
| Trial: twice the window's growth | 28.3 |
| With the heap | 25.6, 25.5 |

`TestL6ReturnedTransfersLeaveTheBacklogOldestFirst` fails without it.
