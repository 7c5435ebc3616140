# Why a loaded committee collapsed

## Problem

`wide` at 120,000/s and `deep` at 60,000/s each need one committee to carry 9,000 transfers/s. At 356a5ea such a committee fell behind for
10-60 s, and then carried half of its earlier rate. [hot-committee.md](hot-committee.md) had found no trigger.

Unless noted, figures are measured with `mixed`, `wan`, 333 ms rounds and 30 s epochs, on 8-core virtual machines. A trial build logged each
block's reception, votes and certificate, and each validator's CPU and bytes by message kind. Each figure is one run of 65-80 s. The hosts lost up to 11% of
their time to other tenants, and each network draws other committees, so only large differences mean anything.

| Setup | Network | Load | Hottest committee |
|---|---|---|---|
| Small | 3 x 25 on 2 machines, with the block interval of 40 shards | One payer at 6,000/s, and 9,000/s uniform | 9,000/s |
| Large | 2 x 100 on 5 or 8 machines, root of 100 | One payer at 7,000/s, and 4,000/s uniform | 9,000/s |
| Large, both loaded | The same | One payer at 3,000/s, and 12,000/s uniform | 9,000/s; the other 6,000/s |

## Roofline at 9,000/s

Blocks hold 11.5 Mbit/s. The limits are extrapolated from the measured use.

| Resource | Use | Limit |
|---|---|---|
| CPU of a `desktop` leader | 0.30-0.36 of 0.5 cores | About 12,000/s |
| CPU of a `desktop` voter | 0.17-0.22 cores | Over 20,000/s |
| CPU of a `home` voter | All of its 0.15 cores | About 6,500/s (simulated) |
| Uplink of a `desktop` leader | 16-24 of 50 Mbit/s | 19,000/s |
| Uplink of a `desktop` that relays every block to 99 members | 48 Mbit/s (computed) | 9,400/s |
| The same with turns by score | 18 Mbit/s | Over 20,000/s |
| Uplink of a `desktop` relay among 25 | 24-31 Mbit/s before, 17-25 after | 18,000/s |

A quorum is 55 of 100 or 13 of 25, and 60% of the machines are `desktop` or `rack`. So a loaded committee has about five spare voters, or two.
Every cause below either removed those or cut the rate with capacity left.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Members took a delay at the leader for their own slow link, and paused. A reminder then arrived late by design, and renewed the pause. | 46 `desktop` and 22 `rack` machines paused within 4 s. Paused members got each block after 1.2-2 s, and the leader sent 3.3 MB/s for a stream of 0.5. | The origin omits only a member that is behind a quorum. It sends no reminders while certificates arrive. |
| The event loop gave messages at most 40 ms between callbacks that took 300 ms. | A leader handled its own vote after 1-2 s. | Messages get as much time as the callbacks took. |
| The controller cut the limit for a latency that the backlog itself caused. | The limit fell to 700-1,400 payments with 20,000 queued, and voters at a third of their CPU. | The target is one round longer. |
| The leader verified one batch of 1,024 in each iteration of its loop. | Blocks had 1,024-1,080 transfers or a multiple, with 20,000-40,000 queued. | A batch fills the next block. |
| The same 33 relays carried every block. | `rack` machines sent only 17% more fragments than `desktop` ones. | Relays take turns by their unconfirmed bytes and their share of receipts. `rack` machines send 40-70% more. |
| Relays served `home` members that could not vote in time. | They received 1.2 MB/s of fragments and also fetched 0.8 MB/s. | Such a member only fetches, and tries again after 126 blocks. |
| The hot payer's key was sent with each transfer. | | Proposals are compressed with S2, to 86% (benchmark). |
| Load delays a committee's probes, so the root took it for slow and shortened the epoch (inferred: it neither stalled nor lagged). | An epoch of 12 s, then certificates of 3 s for 8 s. | The shard's rate is a lower bound of its capacity. |
| Movers joined too late. With packet loss a block takes 1 s on one connection, which shrank their window. | Simulated with `--internet`: 8.5 s, all after the reshuffle. | Twelve connections, a window that allows for slow start, and twice the lead time: 1.9 s. |
| One payer's replay entries share a partition, which every member merged or swept whole in the same block. | Most small runs had their worst window after 60 s. In a test of the trie, that merge took 131 ms of CPU and a sweep 153 ms. | Runs of 65,536 records are sealed, and swept one by one: 22-76 ms and 12 ms. A lookup takes 0.97 instead of 0.81 µs. |
| A committee of 25 cannot replace silent relays. | Simulated: certificates of 1.0-2.2 s. | After most recipients have requested a block from the origin, half of the term's fragments are spare. |

## Steps

Each row adds to the previous one. The figure is the worst committee's p99. Changes in one row were not measured apart.

| Build | Small | Large on 5 machines | Large on 8 | Both loaded |
|---|---|---|---|---|
| 356a5ea | 19.6 s; 3.3 s in a run of 50 s | | | 48.6 s on 5 machines; 29% expired |
| Pauses, event loop, relay turns | 35.8 s, with exactly 13 fast members | 42.8 s | | |
| Target latency of 4 rounds, reminders, slow members | 4.0 s | 32.4 s | | |
| Compression, and the leader queues a backlog (61fcf07) | 2.9 s | 16.6 s | | |
| Verification batches | | | 2.1 s | 11.3 s on 8, with the short epoch |
| Movers' connections and lead time | 5.5 s; 2.1-2.5 s until a leader was silent for 3 s | | | |

The first change alone made nothing better: the other limits were just as low. Five machines were also too few for 200 loaded validators,
with load averages of up to 20, so the step to eight is part of that column's gain.

## Results

No transfer expired in these runs.

| Setup | Build | Duration | Worst committee's p99 |
|---|---|---|---|
| Small | d4ee4c5 | 65 s | 3.2, 2.7, 3.1, 3.1 s |
| Small | 0bc8ccb | 130 s | 4.3 s, with three windows above 4 s after the first minute |
| Small | dcba3e7, with sealed runs | 130 s | 2.4 s; **3.7** s, with 4.2 s in the first window and at most 1.8 s in the others |
| Large on 8 | Just before 60c0e3f; 0bc8ccb | 65 s | **3.5** s; 2.4 s |
| Both loaded, on 8 | Just before 60c0e3f | 65 s | **4.6**, **12.3** s |
| Both loaded, on 8 | dcba3e7 | 65 s | 2.3 s |

With 12,000/s offered, a small committee carried up to 15,800/s under a `rack` leader. It fell behind under one `desktop` leader (1248862).

Simulated, with 2 committees at 17,000/s of `retail` for 40 s, for seeds 1 / 2. A trial build made the attackers lead honestly, and relay and serve nothing.

| Condition | Size | 356a5ea | 1248862 | d4ee4c5 |
|---|---|---|---|---|
| `--internet` | 25 | 35 / 38 s | **34** s, with 12 fast members / 2.0 s | |
| `--internet` | 100 | Over 30 / 18 s | 1.8 / **5.6** s | |
| A fifth withholds | 25 | Over 30 s / not finished | 3.3 / 36 s | **3.4** / **4.9** s |
| A fifth withholds | 100 | 33 / 39 s | 5.1 / 8.1 s | **4.3** s / not run |

## Rejected

| Option | Reason |
|---|---|
| Several fragments for each `rack` relay (not built) | Five cheaters could earn all required fragments and then withhold them, and only the leader could repair that. |
| Relay shares by measured capacity (not built) | It can be faked upward (L2). |
| Zstandard | 82% instead of 86%, for 2.4 times the leader's CPU. |
| The "better" dictionary encoder of S2 | 96%. |

## Open

- A committee with fewer fast members than a quorum carries only what a `home` machine can verify and execute. One simulated committee with 12 of 25 carried 6,500/s.
- A `desktop` leader has about a quarter of its CPU left. In a committee of 100 on a busy host it has none, and drains a backlog slowly.
  In one profile, the state lookups for admission took 17% and signatures 9%.
- `desktop` relays serve up to 18 Mbit/s of blocks to movers and slow members.
- With silent relays, some terms lose about 3 s. The likely cause is that each leader must find those relays itself.
