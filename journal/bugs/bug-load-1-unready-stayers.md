# load-1: Short epochs passed a shard to a committee without a quorum

Seen in the simulator during the work on [K10](bug-k10-slow-movers-block-reshuffles.md). All figures are simulated, one run each: 16 validators,
four committees, 160,000 accounts and epochs of 6 s, for 240 s.

**Symptom.** With downloads of 0.6 Mbit/s, the root did not wait for the movers, and all four shards stalled for 30-56 s. No state was lost:
leavers keep it (S16), and every shard resumed.

**Cause.** A member that stays counted as a holder until a closed sample lacked its vote, although it had never reported readiness as a mover.
A sample closes about 10 s after its block. Once a shard is stalled, no sample counts and no epoch waits, so rotation then removed more holders.

**Fix.** The root state lists the members that took their seats without reporting readiness. They count again from their first vote in
a sample, which they report themselves if a leader omits it. A cheater gains nothing: it could already withhold its votes and its readiness.
The same run now has no stall.

**Cost.** Those epochs wait for the downloads, up to 52 s in this run. The root state has one more list of ids for each shard.

**What remains.**

- A member that dies or loses its disk just before a switch still counts. No rule can tell that from a failure just after it.
- At 0.3 Mbit/s a download outlasts K10's deadline. Two shards then paused until the end of the run, which is K10's stated cost. Waiting
  for stalled shards too would only raise that threshold, and would make each repair epoch six times as long where the unready members are dead.

**Test.** `TestShortEpochsPassNoShardToMoversThatStillDownload` failed without the fix, with a stall after 33 s.
