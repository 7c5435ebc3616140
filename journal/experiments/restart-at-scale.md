# A power loss of 1,000 validators

## The problem

The head poll's cost had never been measured on a large network. `simulate-scale` now has the fault `reboot`. All figures are simulated, one run each, with:

```sh
salvora-lab simulate-scale --validators 1000 --committees 10 --hardware mixed --rate 500 --epoch 10s --warm-up 70s --duration 24s \
  --fault kill:8%@1s --fault reboot:all@1s+8s --log
```

The starts spread over one second, and recovery from the disk takes no time. In the first run, two thirds had voted 3.1 s after the first start, but no member was confirmed after 18 s.
**The poll waits for the slowest connected validator, so any overloaded machine costs what a cheater does.**

## Causes

I made these changes in order, with a warm-up of 14 or 40 s. Each exposed the next cause, so the root resumed only after the last one, and I have no gain for each alone.

| Cause | Evidence | Change |
|---|---|---|
| A `home` collector opened a batch in each tick, and repeated each query twice a second | Up to 12,790 callbacks waited on its root loop | Batches, queries and requests follow each other by 1 s. A validator that has just started votes after 2 s anyway. |
| A `weak` machine opened about 280 TLS connections, 6 s of its CPU time, most of them to its committee | Handshakes were 87% of its work | Until a validator has caught up, it pins no shard connection from or to a weak machine. |
| Each of 17 collectors needed each slow validator's own answer | The collectors still lacked 3 to 8 votes, and not the same ones | A result lists the validators that its collector awaits, and their votes may come through any collector. |
| Three collectors, and then the spare one, were `weak`. 1,000 handshakes take them 23 s. | They never ran a second tick | Collectors come from the relays, which are drawn again with the newest capacities when the epoch opens. |
| Every validator sent its query to two more leaders each second | 9,420 handshakes in 8 s | Only confirmed members do. |

## Result

| Seconds after the first start | Event |
|---|---|
| 2.9 | Two thirds have voted |
| 4.3-4.6 | The members are confirmed |
| 5.7-5.9 | Nine tenths of the validators have a new final block, by 6.2 s |
| 5-7 | The first payments settle |
| 10 | The backlog of 8,000 payments is gone |

A collector's handshakes take 0.7 s of CPU time, so 1.4 s on a `desktop`. At 4,000 validators that is 5.6 s (extrapolated), and the restart about 4 s longer.

## What remains

In the first three epochs of these runs, some weak machines had no measured capacity yet, and one was a collector. The root then did not resume in the 14 s that were simulated; by the rule it waits 30 s.

| Not built | Why |
|---|---|
| Answer head queries on the heartbeat loop | The weak machines were short of CPU time, not of turns. |
| More collectors, each for a part of the validators | A requester would wait for the slowest of 68. |
| Batches that include all earlier nonces | It saves signatures, which were 5% of a weak machine's work. |

## Recovery from the disk

A validator accepts connections while it recovers, so the poll waits for the slowest recovery. With 750,000 accounts and 173 root blocks, one process answered after 0.15 s, and loaded its shard on the other loop in 0.6 s of CPU time (measured, AVX2, one run).
But in an epoch of 30 minutes it replayed up to 32 MiB of root blocks first. At 12 kB and 0.8 ms for a block of 40 headers, that is 2.2 s of CPU time: 15 s on a `home` machine, and over the 30 s on a `weak` one (computed).
It now saves a snapshot after 4 MiB, which costs a write of the root state every few minutes, and leaves an eighth of that replay. No large network with long epochs was restarted.

## Small networks

Seconds from the last start until every shard commits, for 21 simulated validators and 60 seeds. The last column is from [before](../decisions/head-poll.md#cost) these changes and the takeovers inside a committee.

| Round trip | Kill: median, maximum | Power loss: median, maximum | Earlier, both: median |
|---|---|---|---|
| 20-40 ms | 1.5, 3.5 | 3.25, 3.5 | 2.75 |
| 100-200 ms | 2.5, 3.5 | 4.5, 5.75 | 4.25 |

I did not separate which change costs the power loss its 0.25-0.5 s.

## Real processes with unequal machines

40 validators on 4 shared cores without AVX-512, `mixed`, `wan`, two shards of 750,000 accounts, 1,000 transfers/s, all killed for 8 s, and 8% staying down. One run each, measured.

| Cause | Evidence | Change |
|---|---|---|
| A `weak` machine loaded its shard first, and answered no handshake meanwhile | The members were confirmed after 12.3 s | A validator whose capacity is measured as weak opens its shard once it has caught up: 4.6 s, in a later epoch. |
| A closing block was notarized before the kill, and became final after it. It counted as a block that the head poll had missed. | Every member ran a second head poll, from 5.4 to 7.6 s | The comparison uses the block's own position, not the epoch that it opens. Simulated, 4 seeds: 2.3-2.9 s to a new block instead of 4.3-4.6 s. |

With both changes, the same cluster settled payments from after the restart in both committees after 9.9 s, against 16.8 s before (the first run had rounds of 500 ms). `kill-all-wide-small` took 4.9, 5.1 and 4.6 s.

A restarted shard leader now waits 2 root blocks instead of 3. Among 1,000 processes, 910 of 912 validators had caught up at one of two consecutive heights, so its attempt is still fresh for them.
Of 60 simulated restarts of 21 validators with round trips of 100-200 ms, 2 then missed 5 s instead of 9; the median is 4.5 s.

## Busy hosts

Simulated with `--committees 40 --rate 4000 --epoch 24s --warm-up 52s --cpu-factor 2 --added-round-trip 25ms`, rounds of 250 ms, 8% down and 1% paused. A temporary print gave each committee's first settlement. One run each, with different leaders.

| Seconds after the first start | First run | Second run |
|---|---|---|
| The members are confirmed (median) | 5.3 | 5.3 |
| The validators have caught up (median) | 8.3 | 6.9 |
| Every committee has settled a payment | 10.4 | 8.6 |
| Every committee has settled one that was sent after the restart | 11.7 | 9.4 |

In the first run, one root leader was down and the next one lagged, which cost about a second. Many validators had also lost up to 76 final blocks, which nobody fsynced within an epoch.
For the second, each fsyncs every 32nd block, and each collector dials from its own ID on. The latter made no visible difference; it should spread the first dials of a larger network.
