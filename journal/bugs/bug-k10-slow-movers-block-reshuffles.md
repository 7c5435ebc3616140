# K10: One next committee blocked every reshuffle

Known from the journal. With 3 of 16 validators at 1 Mbit/s, an epoch of 4 s stayed open while `status` said healthy
(`slow-movers-block-reshuffles.py`).

**Causes.** An epoch waited without a deadline for a quorum of holders in each next committee. The slow movers that it waited for
suspended their downloads, because those would outlast a rotation. Dead members of a next committee had the same effect.

**Fix.** While a next committee lacks that quorum:

| Overdue for | Effect |
|---|---|
| Any time | No sync of that shard is suspended, and `status` names the committee, its holders and the remaining wait. |
| 4 short epochs | Its leaders propose 256 payments in each idle interval, and members do not judge their rate. |
| 8 short epochs | The epoch closes with the assignment that was already drawn. The shard pauses until a quorum holds its state. |

Nothing is drawn again. A fifth of the seats cannot cause the wait: members that stay count by their votes, which they report
themselves if a leader omits them, so it takes as many seats as it takes to stall that committee. The time counts from the end of a
full epoch, so a provoked repair epoch brings neither step nearer.

**Result.** The script passed 4 of 4 runs, and its control. Its longest epoch took 36 s, against its limit of 48 s. It ended at the deadline: the downloads there are
limited by the size of the state, and the load is below the throttled rate.

**Cost.** That shard refuses payments above 341/s at rounds of 250 ms, and can then pause, where it used to run at its full rate.
During the pause, rotation continues. If most machines need longer for a download than they keep a seat, the shard does not resume
until they are faster, as after any other stall. The leavers keep its data (S16).

**Why CO22 is weaker.** It said that an epoch change halts nothing. If a drawn committee never gets its shard, the epoch can stay open, be drawn again, or end without a quorum of holders.
The first is this bug: no committee rotates, so the bound on attackers who take over chosen validators is lost (CO21). The second lets attackers choose among draws (S12).
Only the third keeps both, and it pauses one shard.

**Seen on the way.** The root learns of a member without the state from a closed sample, about 10 s late in the simulator. With epochs of
6 s it therefore switched to a committee without a quorum at once, and the shard stalled. With epochs of 12 s it waited.
That is [fixed for movers](bug-load-1-unready-stayers.md).

**Tests.** `TestReshuffleEndsWithoutANewDrawWhenMoversNeverFinish`, `TestThrottleEndsWhenAQuorumHoldsTheShard`,
`TestThrottledLeaderLimitsItsRateAndKeepsItsTerm` and `TestSlowDownloadContinuesWhileTheNextCommitteeLacksAQuorum`.
