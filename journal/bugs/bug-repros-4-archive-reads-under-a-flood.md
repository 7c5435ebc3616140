# repros-4: one client's flood made other archive reads `unavailable`

Found by the port of `archive-starvation.py`, one of [the reproduction scripts of earlier testers](../experiments/old-reproductions.md). Unchanged, it passed on an empty segment, because its transfers no longer decoded.

**Symptom.** One client sends 100 `GetSegment` calls a second for a segment of over 400 kB, and abandons each. Ten other addresses read the same segment once. In 7 of 9 runs, 2 to 4 of them got `unavailable`.
The two right runs were on overloaded cores. eb550a5 was right in its one run.

**Cause.** Holders limit their upload to each validator, and the fetches of all its callers poll for that budget. At eb550a5, each waited 400 ms after a `ResultBusy`.
[The shared requester](../decisions/peer-requester.md) starts at 25 ms and doubles that up to 400 ms. The flooder's four fetches were always new, so each asked up to 16 times as often as one that had waited.

**Fix.** While several callers have fetches, each fetch waits 400 ms after a `ResultBusy` (`Call.Postpone`). An abandoned one counts toward its caller's four until then.

| After `ResultBusy` | Failed reads of 1,200 under the flood (simulated, 40 seeds) | One caller reads 28 MB among 10 / 40 validators (simulated, one seed) | Right runs of the script |
|---|---|---|---|
| Back-off from 25 ms | 154 | 9.8 / 4.3 s | 0 of 3 |
| Always 400 ms | 0 | 13.8 / 20.5 s | 8 of 8 |
| 400 ms if callers compete (chosen) | 0 | 9.8 / 4.3 s | 4 of 4 |

**Cost.** Concurrent bulk readers of one node, including its refiller, get the slower rate. The shares are statistical, and a flooder with many addresses has four fetches for each.
Strict turns were not tried: a faulty holder that stalls the first fetch would delay all others.

**Tests.** `TestAbandonedFetchesOfALargeSegmentDoNotStarveWaitingCallers` fails before the fix. `TestSingleCallerSkipsBusyHolders` covers the third column.
