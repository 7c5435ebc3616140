# How long a restart waits for a silent validator

**The wait is 30 s again, at every size and after any halt.** The sections from "Options" to "Result" describe the rule that format 4 was released with.
It traded the first promise, that no payment is reversed, for a restart time that real runs missed anyway. Its argument was only that a large revert is implausible, but one
storage system or one provider's snapshot tool reverts a thousand machines as easily as four. No faster rule can be as safe, as the two runs below show.

The cost, simulated with 320 validators, a silent fifth and a power loss of 8 s: the root resumes after 32.2 s, where the test had required under 10 s. Without a connected silent validator nothing changes.
So the goal of 10 s does not apply while a connected validator stays silent, which includes a machine that is too slow to answer. That took 37 s among 1,000 real processes (below).

## The problem

After a power loss of 1,000 validators, the root resumed 37 s after the restart began (measured, one run). The head poll waited 30 s for validators that accepted connections and did not answer.
Those were probably `weak` machines, but one cheater does the same at every restart.

## It is a true trade-off

[Two runs](proof-of-continuity.md#what-cannot-be-done) give the members the same inputs: a power loss beside a silent cheater, and a revert of everybody else beside a paused holder.
I looked for an input that differs.

| Input | Why it does not |
|---|---|
| A new boot id, or an empty shared memory | A reverted virtual machine boots too. |
| A clean shutdown | A snapshot of a running machine has none, and neither has a power loss. |
| Equal heads on all disks | Unequal snapshots already show as lost votes, and then every validator must answer. Simultaneous ones remain. |
| The holder's connection, TLS session or earlier promptness | A cheater imitates each. |
| Resume, and let a late proof win | A payment that settles within 10 s is final before a proof of the 25th second arrives. |
| Halt the new chain on a late proof | One chain's payments are lost either way, and whoever keeps the lost chain could halt the network at will. |

So the delay that a cheater can cause equals the pause that a lone holder may take. What can differ is how plausible the revert is.

## Options

| Option | Silent validator among 1,000 | A lone paused holder loses its blocks |
|---|---|---|
| 30 s everywhere, as before | 30 s | After 30 s |
| 30 s, and faster answers from `weak` machines | 30 s for a cheater | After 30 s |
| 2 s everywhere | 2 s | After 2 s, also among 4 validators on one disk. That has happened in tests with a pause of 8 s. |
| By size alone | 2 s | After 2 s in a large network, even if the snapshots are a day old |
| **By size, but at least a thirtieth of the halt** | 2 s after a halt of a minute, 10 s after 5 minutes | Under 30 s only in a large network, and only blocks of the last 15 minutes |

The wait decides only if over two thirds of the seats have answered with the old head. Without a fifth of cheaters, that is 467 honest machines of 1,000, which were all reverted to the same block, while no other holder answers.
With the chosen rule, their snapshots, the lost blocks, the revert and the restart must also fit into a minute for the shortest timeout, and into 15 minutes for any shorter one.
In return a silent validator adds at most 3% to a longer outage. The 64 seats are the least of a production network, and the size of the largest S6 tests. Neither constant comes from a measurement.

## The promise that changes

A lone holder had 30 s to deliver its proof. Among more than 64 seats, within 15 minutes of the snapshots, it now has `max(2 s, 30 s * 64 / seats, halt / 30)`, counted from 2 s before two thirds have answered, and at the earliest from the start. Each of those voters has waited 2 s.
Clocks that were reverted too hide the halt. A third of the seats as holders, and any member that knows of its loss, protect the chain as before. A fork is as loud as before.

## Result

Simulated, one run each: 1,000 validators in 40 committees, `mixed`, 1,000 transfers/s. 8% stay down, and 1% are paused from just after their start.

```sh
salvora-lab simulate-scale --validators 1000 --committees 40 --hardware mixed --rate 1000 --epoch 12s --warm-up 40s --duration 16s \
  --fault kill:8%@1s --fault reboot:all@1s+8s --fault pause:1%@10.05s --log
```

| Seconds after the first start, median | 30 s | Now |
|---|---|---|
| The members are confirmed | 32.9 | 4.9 |
| The validators have a new final block | 34.3 | 6.0 |

That version counted the 2 s from the two thirds. On 1,000 processes at 60,000 transfers/s it gave the following (measured, one run at d0c91f20, no AVX-512, 22 of 24 machines back after 7.5 s):

| Seconds after the first start | Event |
|---|---|
| 0.9 | The median process has started |
| 6.0 | The members are confirmed, by the timeout |
| 7.9 | The validators have caught up |
| 8.3-9.0 | Every committee has a leader that proposes |
| 13.5 | The median committee has settled its backlog. Four took 23-39 s, and 8,742 payments expired. |

Two changes followed. The reduced timeout now includes the voters' 2 s, so among 1,000 the poll ends with the two thirds, as long as the halt is under a minute.
And a member's clock for its shard leader's progress now starts after the root blocks that a restarted leader waits: 214 members had voted against a first block that was on its way.
In the [simulation of busy hosts](../experiments/restart-at-scale.md#busy-hosts), the last committee then settled after 6.6 s instead of 8.6, and a payment from after the restart after 7.3 s instead of 9.4 (one run each).

A second real run, at c2a278e4 on slower hosts, **missed 10 s** although the restart itself was faster: confirmed after 5.0 s, caught up after 7.3 s, and leaders from 7.6 s.
The root then finalized nothing from about 10.5 to 14 s, while three leaders in a row timed out, and the first settlements reached the clients after 14-15 s. Shard blocks took up to 1.2 s to build meanwhile,
so the backlog of a million payments had probably saturated the hosts that the root shares. That run also had a fault in the client's resends, and 112,873 payments expired.

## One wait for all members

Without [the record in shared memory](restart-recheck.md), seed 200121 of `simulate` missed its 60 s. Armed I/O errors restarted members until 37 s after the healing, and each waited its own 30 s for the silent attacker.
A collector now keeps one deadline for each silent connection, across all requests, and lists the validators that have missed it. A member stops waiting for one that over a third of the root lists, because an honest collector is among those.
That needs a root of at most 50, which is where the timeout is long. A majority of the 17 collectors would work at any size, but cheaters get one far more often than all 17.
Of 10,000 new seeds, run in four batches on successive builds, one failed: in seed 230491, four members restart 30-37 s after the healing, and too few collectors remain that have timed out.
A cheater that answers or reconnects every 29 s still costs each start the whole timeout.

## Slow collectors

In the first epochs, `home` and `weak` machines can be collectors. Among 1,000 real processes, such a collector dialed everybody at its start, and missed the first blocks. Every validator then answered each of its queries with a proof,
once a second, and it stayed minutes behind. Together they sent each validator 9-15 queries a second, whose answers took 2% of all CPU time. That is probably why `cluster up` hung on a few validators.
A collector now sends no query while it has a proof of a block that it lacks. The answer no longer looks up the keys of the next committee.
