# payers8-6: a stalled committee starved the transfers to one that had recovered

**Found by** an independent tester (a model) at 6b495b29. One client paid two stalled committees. Of its 1,500 transfers to the one that resumed after 9 s, 510-545 expired; with d197c9fd, 0-170.

**Cause.** All transfers that were refused for their payee's shard shared one flow. It sends the oldest first, and those to the stalled shard filled its window until they expired.

**Fix.** Each payee's shard has its own such flow. A refusal does not name the shard, so transfers with several payees still share one, and can still delay each other.

**Cost.** Each stalled destination now has a window of 1,024 transfers that are refused.

**Test.** `TestStalledDestinationDelaysNoBacklogOfOneThatHasRecovered` took 39 s without the fix, against its limit of 12. The script was right once.
