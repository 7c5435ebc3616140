# K11: A weak validator is never ready under load

Known from a scenario (`weak-validator-never-ready.py`). It finishes one download after another.

## Fixed: a download was repeated although blocks were cutting the lag

**Cause.** A chain had 8 s to cut its lag by 1/32, or it downloaded again. A download leaves a lag of its own duration, so after
one of 110 s the validator had to execute 1.4 times as fast as its shard. One that was only a fifth faster never reached the head.

**Fix.** The chain gets as long as its latest download took.

**Cost.** If nobody serves the blocks after a slow download, the next one starts that much later.

**Test.** `TestSlowDownloadIsNotRepeatedWhileBlocksCutTheLag`. Without the fix it loads four snapshots.

## The machine is slower than its shard

The script still failed, for two reasons that no sync policy removes. Each was measured once, on busy cores.

- A validator that was already at the head got the limits of `weak`, 0.03 cores. It stayed ready without load. At the script's 600
  transfers/s it fell behind the root, and no longer answered `/ready` in time.
- One download took 32-37 s at 5 Mbit/s, and the script's epochs of 10 s deal a seat again after 40 s.

A later run confirmed both. Its downloads under load took 39-40 s. Without limits, a validator of the script's network used 0.079 cores
(263 µs for each of 300 transfers/s, on busy cores), which is 2.6 times what `weak` has. Only a lower CPU cost would pass the script.

| Option | Why not |
|---|---|
| Slow the shard for such a member, as for [a missing quorum](bug-k10-slow-movers-block-reshuffles.md) | One cheater could then limit every shard in which it has a seat. |
| Let it keep its shard | A validator could choose its committee by posing as slow. |
| Report it as ready without its shard | It could not vote, so the report would be false unless it names that role. |

## The light role

Such a validator now stops syncing, and is ready as a root follower, archive holder and entry node, with `light` in its status. Its seat counts as before.

| Evidence that it cannot follow | For | Against |
|---|---|---|
| Its committed capacity | Known before any download, and to everyone: leaders omit it, peers do not connect ahead, and the epoch does not wait | A machine that is too busy for probes has the capacity of one that was offline. Long round trips lower all capacities. |
| Its own failed syncs | True whatever the scores say | Costs at least one download, and only it knows |

Both are used. The capacity must be below 128 kB/s and a third of the committee's median, and above that of unanswered probes. A rule relative to the median alone would
catch `home` machines among `rack` ones, which measure a tenth. A failure now carries over to the next seat, and the suspension doubles: before, each move forgot it.
A cheater gains nothing by posing as weak, since it can already withhold its vote or claim to be ready. Light members are awaited, and sync, whenever a quorum is missing.

**A wrong guess.** The first version applied only under load, like the older suspension. Among 1,000 processes, at most 15 of the 100 weak machines were light at a time, and none was
ready. They started 2,534 downloads, mostly of checkpoints that their lagging root state named, and each finished one took about a minute of a 30 s epoch. So the state's
size now counts without load, and one slow download suffices at the capacity of unanswered probes.

Measured with 20 `mixed` validators in 2 committees, a root of 8, `wan` and 3,000/s, once each:

| Build; accounts, epoch | The two weak machines | Worst p99 |
|---|---|---|
| First version; 600,000, 10 s | Ready in all 14 samples through 11 reshuffles, no download, 0.013-0.027 cores | 1.13 s |
| Second version, without AVX-512, after 45 s idle; 1.5 million, 15 s | Ready in all 7 samples, no download, 0.011-0.024 cores | 1.12 s |

**What remains.** Readiness needs a recent root block, and a root seat alone takes about all of a weak machine's CPU. The original script gives all 8 validators root seats, and still
failed with the first version: `/ready` timed out, also without load. It was not repeated. In the run of 1,000, weak machines fell behind the root before their first download, and
the second version has not run there. A committee with fewer than five relays sends whole blocks to every member, light or not. [The next step](../decisions/light-validator-budget.md) was to follow the root in batches.

**Tests.** `TestSlowValidatorIsLightUnderLoadAndCatchesUpWithoutIt`, `TestDownloadThatOutlastsItsSeatSuspendsTheNextOne`, `TestSlowDownloadAtAWeakCapacityEndsSyncsWithoutLoad`,
`TestLightValidatorIsReadyWithoutItsShard` and `TestEpochDoesNotWaitForWeakMoversUnderLoad`.

## Open

Among 1,000 validators at 60,000/s, 23 of the 100 machines with 0.03 cores were not ready (one run).
