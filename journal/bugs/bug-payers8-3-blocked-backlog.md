# payers8-3: a payee's stall expired transfers that d197c9fd settled

**Found by** an independent tester (a model) at 6b495b29, before any release. After a stall of 22 s at the payees' committee, 740-7,367 of 50,000 transfers expired.

**Cause.** Refusals took the [new window's](../decisions/client-window.md) size to 0. The least window of 1,024 hid that, but the size grew from 0, so the window stayed at its least value for two more round trips.
At the tester's commit, that least value was also only 256.

**Fix.** The size grows from the least window. In the test's fixture, the backlog drains in 10 s instead of 12, second by second as with d197c9fd (simulated).

**Test.** `TestL6BacklogForAStalledDestinationDrainsWithinTenSeconds`. Without the fix, 37,770 of its 50,000 transfers were final in time. The script was right once.
