# K15: a committee without a quorum waited 6 s for its light members

**Found** in the logs of [1,000 processes](../experiments/limits-of-version-5.md). With a quarter cut off, the hot committee certified no block for 23 s.

**Cause.** It had 12 up-to-date members left, and needs 13. Five of the six validators that began to download were the next epoch's movers, which have no vote. The sixth was a light `home` member.
It began 7.8 s after the cut, because a light member returned only for a stalled shard, after 6 s. Its download took 16.3 s, and blocks became final within about a second of its end. The two terms of leaders that were cut off fell within that download.

**Fix.** A light member returns after 3 s without a final block, which outlasts a takeover. That is local policy.

**Gain.** The pause is 4.5 s instead of 7.5 s in `TestLightMembersReturnBeforeTheirShardIsStalled`, whose state is tiny (simulated). The 23 s would be 20 s (computed).

**Cost.** After a streak of faulty leaders, light members download until the next final block, and then discard those chunks.

**What stands in the way.** The state had 685 chunks of up to 128 kB, which take about 14 s at a `home` machine's 50 Mbit/s (computed). An older state does not help: replaying 30 s of 4,400/s takes 38 s on 0.15 cores (computed).
Only smaller shards, or a download of the changed chunks alone, would shorten it.
