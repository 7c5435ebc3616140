# K11: A weak validator is never ready under load (partly fixed)

Known from a scenario (`weak-validator-never-ready.py`). It finishes one download after another.

## Fixed: a download was repeated although blocks were cutting the lag

**Cause.** A chain had 8 s to cut its lag by 1/32, or it downloaded again. A download leaves a lag of its own duration, so after
one of 110 s the validator had to execute 1.4 times as fast as its shard. One that was only a fifth faster never reached the head.

**Fix.** The chain gets as long as its latest download took.

**Cost.** If nobody serves the blocks after a slow download, the next one starts that much later.

**Test.** `TestSlowDownloadIsNotRepeatedWhileBlocksCutTheLag`. Without the fix it loads four snapshots.

## Open: the machine is slower than its shard

The script still fails, for two reasons that no sync policy removes. Each was measured once, on busy cores.

- A validator that was already at the head got the limits of `weak`, 0.03 cores. It stayed ready without load. At the script's 600
  transfers/s it fell behind the root, and no longer answered `/ready` in time.
- One download took 32-37 s at 5 Mbit/s, and the script's epochs of 10 s deal a seat again after 40 s.

A later run confirmed both. Its downloads under load took 39-40 s. Without limits, a validator of the script's network used 0.079 cores
(263 µs for each of 300 transfers/s, on busy cores), which is 2.6 times what `weak` has. Only a lower CPU cost would pass the script.

| Option | Why not |
|---|---|
| Slow the shard for such a member, as for [a missing quorum](bug-k10-slow-movers-block-reshuffles.md) | One cheater could then limit every shard in which it has a seat. |
| Let it keep its shard | A validator could choose its committee by posing as slow. |
| Report it as ready without its shard | It could not vote, so the report would be false. |

**Test.** `TestSlowValidatorReachesTheHeadUnderLoad`, expected to fail.
