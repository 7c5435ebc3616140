# U11: one blocked download delayed a shard's other gaps by 2 minutes

- **Found by** an independent tester (a model), by reading.
- **Symptom.** While no source answered for one gap, a gateway filled no other gap of that shard, and the histories that needed those waited.
- **Cause.** The gaps took turns, and a turn lasted until the download's timeout.
- **Fix.** A turn lasts at most 5 s, like the wait for one source. The download then continues beside the others, and its result counts.
- **Rejected.** Starting all gaps at once has no bound, and a holder serves only four fetches of a caller.
- **Cost.** A shard can have up to 24 downloads in progress instead of one (computed). Each retry of a blocked gap still delays the others by 5 s.
- **Test.** `TestBlockedDownloadDelaysNoOtherGapAndKeepsItsResult` fails without the fix.

## Open: gateway-disk-blocks-submit

A gateway syncs a status's root block before it answers, or a restart could give [a balance from before that payment](bug-history-13-balance-before-a-forwarded-status.md). Three alternatives were considered, and none was built:

| Alternative | Why not |
|---|---|
| Answer without the sync once the disk is late | It allows that wrong balance |
| Store a bound ahead of the answers, or wait after a start for a root block that is newer than the start | A gateway that restarts during a halt could serve no read. The first still needs the disk. |
| Answer `unavailable` after a timeout | The caller still has no status, and still needs another node |

`TestSubmitIsAnsweredWhileTheDiskIsBlocked` is expected to fail.
