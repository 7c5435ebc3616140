# Results of format 1

These are the figures that the docs published at v0.1.0 (b4ee068). Some are from earlier commits, and the mechanisms behind many
have been replaced. `git show v0.1.0:docs/PAGE` has the pages that described them.

## Throughput and latency

The *sustained rate* is the highest rate at which the worst committee's p99 from submission to `settled` stays within 3 s,
over at least three reshuffles. With 1,000 throttled validators in 40 committees, Salvora sustained 60,000 transfers/s
for 10 minutes, with almost no margin. In 10 committees of 100, it settles that rate, but **not within 3 s**.

Committees are balanced by measured capacity from epoch 5. In epoch 0, slow machines can lead, and p99 can be several times higher.

The `mixed` profile gives the root loop half of a validator's emulated CPU when it needs it. The validator itself
has no such priority, so a real slow machine may vote later.

## Measured with 1,000 processes

One run each, with `mixed` hardware, `wan` round trips of 20-200 ms, 30 million accounts, a root of 400 and 250 ms rounds. `wide`
has 30 s epochs on 24 machines, and `deep` 40 s epochs on 36. Machines have 8 AMD EPYC virtual cores; their speeds vary by up to a
factor of 2, and their network tunnels use the same cores. Every transfer settled, and every audit equaled the supply.

| Shape | Offered/s | Duration | Reshuffles | p99 to `committed` | p50 to `settled` | Worst committee's p99 |
|---|---|---|---|---|---|---|
| `wide` | 60,000 | 600 s | 19 | 1.64 s | 1.91 s | 2.97 s |
| `wide` | 48,000 | 155 s | 5 | 1.70 s | 1.85 s | **3.54 s** |
| `wide`, 10% killed | 60,000 | 50 s | 1 | 4.82 s | 2.08 s | **11.9 s** |
| `deep` | 60,000 | 125 s | 3 | 2.69 s | 2.50 s | **5.10 s** |
| `deep` | 90,000 | 30 s | 0 | 3.63 s | 2.94 s | **7.05 s** |
| `deep`, 10% killed | 60,000 | 45 s | 1 | 2.73 s | 2.35 s | **4.90 s** |

The target of 1.5 s to `committed` is missed. So is that of 10 s after a kill: in `wide`, the p99 of all payments stayed within 3 s
from 15 s after it, and in `deep` it remained at 2.9-3.9 s. CPU limits `deep`: its machines were 80% busy at 60,000/s and 87% at 90,000/s.

| `deep`, per transfer | Target | 60,000/s | 90,000/s |
|---|---|---|---|
| CPU per member | 28 µs | **28.4 µs** | 23.5 µs |
| Bytes that the median member receives | 250 | **408** | 230 |
| Bytes that the busiest node sends | 3,000 | **3,658** | **3,251** |

These include the root chain and snapshot downloads, and cover the 900 validators that reported their usage.

### Scaling

Five committees of 25 with a root of 50, on 3 machines, sustain at least 15,000/s (p99 of 2.0 s). Forty on 24 machines therefore
show **at most 50% of linear**, against a target of 90%. At 1,500/s per committee both settle their whole load, but the
worst p99 rises from 1.90 to 2.97 s.

### Reshuffles

| `wide` | Limit | 48,000/s | 60,000/s |
|---|---|---|---|
| p99 around switches, divided by the p99 between them | 1.25 | 1.20 | 1.09 |
| Share of its load that the worst 5 s window settles | 95% | **92%** | **74%** |

Payments settle one root block at a time, and an epoch switch loses one round. That moves 5% of a window's payments into the next.

The comparison with stop-and-copy is from an [earlier version](throughput-at-scale.md#before-the-faster-root-views):
`scenarios/reshuffle-at-scale.toml` at 12,000/s with 7.5 million accounts, and `reshuffle-at-scale-wide.toml` at 16,000/s.

| | Limit | `deep` | with stop-and-copy | `wide` | with stop-and-copy |
|---|---|---|---|---|---|
| p99 around switches, divided by the p99 between them | 1.25 | 1.05 | | 1.01 | |
| Share of its load that the worst 5 s window settles | 95% | **87%** | 0% | **91%** | 0% |
| Worst committee's p99 | | 2.82 s | 42 s | 2.98 s | 21 s |
| Expired transfers | 0 | 0 | 9% | 0 | 0 |

![Throughput and p99 over time for shape deep](reshuffle-deep.svg)
![Throughput and p99 over time for shape wide](reshuffle-wide.svg)

### Start and memory

Each machine's part of `wide` was ready after 56-59 s, including the derivation of 30 million accounts. A validator holds
750,000 accounts, and a mover twice that; in `deep` it holds 3 million. The table gives the range over the machines, from one sample on each.

| Resident MiB | A machine's median validator | Its largest |
|---|---|---|
| `wide` without load, but with reshuffles | 76-88 | 115-142 |
| `wide` at 60,000/s | 152-169 | 210-295 |

## Measured on one machine

The machine has 32 AMD EPYC Zen 3 cores without AVX-512, so signatures take the library path. There are no limits and no
added delay. [journal/experiments/speed-gains.md](speed-gains.md) has the commands, every run, and the gains that were timed by themselves.

| Shape `small`, 10 s epochs, 3 runs | Baseline (commit cd49c11) | This version |
|---|---|---|
| Worst committee's p99 at 10,000/s | 3.0-3.5 s | 0.95-0.98 s |
| CPU per transfer per member at 10,000/s | 98-106 µs | 60-63 µs |
| Sustained rate | At most 10,000/s | At least 24,000/s |

One committee of 100 with 750,000 accounts saturates that machine at 7,400-9,000/s:

| Per transfer, 3 runs | Target | Measured |
|---|---|---|
| CPU per member | 28 µs | **32-39 µs** |
| The same, in unbatched signature checks of 60 µs | 0.65 | 0.52-0.65 |
| Bytes that the median member receives | 250 | 195-206 |
| Bytes that the busiest node sends | 3,000 | 1,711-1,932 |

**One machine holds 1,000 validators, but sustained no tested rate.** These single runs use 32 Zen 5 cores, 125 GB, `mixed`
hardware, 500 ms rounds and no added delay. The load starts in epoch 1 or 2. CPU and disk are the limits: `deep` used 28 cores at
2,000/s, and its handovers wrote up to 600 MB/s.

| Shape, epoch | Ready after | Resident MiB: idle median, peak | Offered/s | Result |
|---|---|---|---|---|
| `deep`, 60 s | 57 s | 78, 171 | 2,000 for 175 s | p50 of 7.7 s; 0.6% expired |
| | | | 15,000 for 15 s | Stopped after 35 s, with a third unresolved |
| `wide`, 90 s | 65 s | 77, 158 | 10,000 for 30 s | All settled; worst p99 of 16 s |
| | | | 30,000 for 15 s | 12,000/s settled; 5% expired |

## Extrapolated to 4,000 validators

No run had more than 1,000 processes. At 40 x 100 and 60,000/s, each committee carries 1,500/s, a quarter of its load in `deep`,
and the root handles 40 shards, as in `wide`. Simulated network latency is nearly the same for all
three shapes. The p99 should therefore be near 3 s, as in `wide`, and may exceed it. The root's relays must send up to four
times as much as in `wide`, which only `rack` machines can.

## Simulated full-size networks

These figures are simulated at 250 ms rounds with the default load, which spans one reshuffle and one key generation.
Rates are per second and validator. A *follower* is a validator outside the root committee.

| Committees x members, root | 10 x 100, 400 | 40 x 25, 400 | 40 x 100, 600 |
|---|---|---|---|
| `committed`: p50, p99 | 0.87 s, 1.24 s | 0.86 s, 1.21 s | 0.89 s, 1.27 s |
| `settled`: p50, p99 | 1.55 s, 1.96 s | 1.54 s, 1.94 s | 1.59 s, 2.01 s |
| Follower receives | 28 kB, 4.1 messages | 64 kB, 4.1 messages | 77 kB, 4.1 messages |
| Follower sends | 0.2 kB, 1.3 messages | 0.8 kB, 2.0 messages | 0.3 kB, 1.3 messages |
| Root member receives | 34 kB, 25 messages | 71 kB, 26 messages | 87 kB, 30 messages |
| Root member sends, kB: median, mean, most | 4.3, 76, 966 | 0.7, 162, 1,751 | 0.7, 524, 7,702 |
| Root member sends, messages: median, mean, most | 9, 29, 362 | 8, 29, 272 | 8, 46, 609 |
| Root member's BLS verifications | 54 | 177 | 178 |
| CPU time of the run on AMD EPYC cores (measured) | 5 minutes | 5 minutes | 19 minutes |

That table has no hardware limits. With `--hardware mixed`, 10 x 100 settles with a p50 of 1.59 s and a p99 of 2.07 s. These
latencies are lower bounds: real runs carry loaded blocks, and are slower.

Votes use the stand-in for BLS, with signatures of the real size. With `--hardware`, messages, BLS operations,
vote fsyncs and capacity probes cost fixed CPU times. Block execution and connection setup take no time,
and bytes exclude framing, TLS and TCP. Validators share immutable root states and equal disk contents. Clients have no
delay to their entry node.

## Simulated root latency

600 members, round trips of 20 to 200 ms, relayed proposals, no CPU or bandwidth limit, one seed, 5 simulated minutes. An
*item* arrives at the leaders at a random instant. Both latencies end when the collector has the finalization.

| Behavior of 20% of the members | Proposal to final, p50 / p99 | Item to final, p50 / p99 | Messages per member and block |
|---|---|---|---|
| Honest | 302 / 382 ms | 422 / 608 ms | 5.56 |
| Silent | 334 / 440 ms | 457 / 709 ms | 5.13 |
| Vote, but neither propose nor relay | 338 / 418 ms | 497 / 2,623 ms | 6.33 |

## Slow committees and overload

Each figure is from one run of `salvora-lab scenario`, with committees of 100 and no added delay. Every p99 is the worst
committee's, from submission to `settled`. No run violated P1-P5. The journal has the other runs on
[slow committees](../decisions/slow-committees.md) and [overload](../decisions/overload.md).

### 70 weak members

Three committees with a root of 300 carry 3,000 transfers/s on six 8-core AMD EPYC virtual machines. The slow one owns the
hottest payer and payee. Its payments wait for up to 30 s, or expire, until the repair. Both scenarios meet their limits.

| | `slow-hot-committee` (30 s epochs) | `slow-hot-committee-genesis` (90 s epochs) |
|---|---|---|
| Status names it after | 3.3 s | 0.5 s of load, which starts 45 s after genesis |
| p99 of the payments that avoid it | 0.8 s | 0.8 s |
| Back within 3 s after | 30 s, 3 reshuffles | 25 s of load; 2 reshuffles since genesis |
| Its weak members, by epoch | 70, 57, 46, 33, 19 | 70, 56, 44, 35, 24 |
| Peak queue and credit backlog | 570; 2,585 | 1,663; 2,026 |
| Expired | 4,447 of 450,000 | 0 of 540,000 |

On one 32-core machine, where all validators share a disk, `slow-hot-committee` failed because one later window reached 3.25 s.

### 40% slow machines

Three committees carry 8,100 transfers/s for 255 s, with epochs of 20 s, on seven such machines. 40% of the validators have 0.07 cores.

| Worst committee | `slow-population` (strata) | `slow-population-uniform` |
|---|---|---|
| Most slow members; a quorum needs one from 46 | 41 | 51 |
| p99 | 1.2 s | 36 s |
| Windows of 5 s with a p99 over 3 s | 0 of 50 | 7 of 50 |
| Settled per second, of 2,700: mean, and worst window | 2,687; 2,473 | 2,669; 505 |
| Expired | 0 | 11,099 |

Slow *links* are a limit under either rule. If over a third of the root's members cannot download their committee's
blocks, the root can stall for several seconds, and `slow-links` fails.

### Hot accounts and overload

Two committees run `retail` on one 32-core AMD EPYC virtual machine, and 80% of the validators have 0.12 cores. They sustain
4,541 transfers/s, and not 5,220/s (p99 of 4.9 s). Each run begins with 45 s at 200/s, and the figures start at 60 s. Until capacities
are measured, throttled members lead, and even that light load had windows with a p99 of 11 to 32 s. The measured build
scored capacities one epoch later than the current one.

| Scenario | Load | Result | Limits |
|---|---|---|---|
| `sustained-rate` | 4,541/s | p99 of 2.3 s | Met |
| `hot-payee` | 4,697/s, which is 90% of the failing rate; 30% of it to one payee | p99 of 2.7 s | Met |
| `flooding-payer` | 4,285/s, plus 8,571/s from one payer; on five 8-core machines | The other payers' p99 was 1.8 s, and 2 of their 364,225 transfers expired. | Met. A run on the single machine **missed**: 2.0 s for 65 s, and 12.0 s after steal time rose to 16-25%. |
| `overload` | 18,000/s for 5 minutes, then 3,000/s | 6,460/s settled. Payments sent 5-10 s after the drop had a p99 of 2.1 s. Mean memory reached about 190 MiB. | Throughput met. **Recovery missed**: at the next epoch switch, some payments took 16 s, for a p99 of 14.2 s over the last 30 s. **`max_growth` of 1.2 missed**: mean memory grew by a factor of 1.24, and disk use by 1.46. |

With 16 of 40 machines at 1.2 Mbit/s down and 2,400 transfers/s, the root kept its 4 blocks a second in one run. With their
uplinks as slow, it still stalled for seconds at a time: **`scenarios/slow-links.toml` has not passed.**

## Slot moves

Four committees of 100 carry 2,000 transfers/s, with hardware `mixed`, network `wan`, a root of 100 and 250 ms rounds. Each row is
one run of `salvora-lab scenario FILE` on one 32-core AMD EPYC virtual machine. The *extra wait* is the longest latency of a payment
that a move delayed, minus the run's median.

| File in `scenarios/` | Busiest shard over the mean | Moves | Extra wait | Also |
|---|---|---|---|---|
| `hot-shard` | 2.80, and 1.08 after 20 s | 3 | **3.5 s** | Both audits during moves equal the supply. |
| `shifting-hot-spot` | 2.21, then 1.07 to 1.09 | 9 | **5.9 s**; under 2.8 s for 7 moves | No move for 6 s visits, and no slot moves twice. |

**Both miss the limit of 3 s on the extra wait**, and meet their other limits. The machine is too small for 400 validators: windows
without a move had a p99 of up to 4.8 and 8.2 s. [journal/decisions/slot-moves.md](../decisions/slot-moves.md) has every run, with those on
separate machines and of `hot-payer-neighbors`.

## Fault scenarios

One run each of `retail` at 1,000 transfers/s on four committees of 10. Two to four clusters ran at once on a 32-core AMD EPYC virtual
machine. No run violated P1-P5, and every audit equaled the supply.

| File in `scenarios/` | Settled | Reshuffles | Longest resume time | Limits |
|---|---|---|---|---|
| `kill-all-repeatedly` | all 70,000 | 7 | 2.0 s | Met |
| `wipe-disks` | all 65,000 | 7 | 2.6 s | Met |
| `roll-back-disks` | all 65,000 | 7 | 1.5 s | Met |
| `split-root` | all 75,000 | 7 | 1.1 s | Met |
| `isolate-committee` | all 60,000 | 8 | 1.3 s | Met: the other committees' p99 was 0.7 s. In a run on a saturated machine it was **6.8 s**. |

[The journal](fault-scenarios.md#runs-at-b6a9f79) has runs of earlier builds, also of `split-committee`,
`pause-leaders`, `drain-backlog`, `kill-tenth` and `kill-all`.

### All faults together

`combined-faults.toml` pauses all leaders, kills a tenth of the validators, splits a committee and the root, wipes and rolls
back 50 disks each, and restarts everyone. Meanwhile 100 validators equivocate and lie, and two hot spots move slots.
Measured once, with 1,000 processes on 16 AMD EPYC virtual machines of 8 cores, hardware `mixed` and network `wan`.
**The scenario failed its resume time of 30 s** after the restart of all validators, and met its other limits.

| Figure | Value |
|---|---|
| Violations of P1-P5; honest validators penalized | 0; 0 |
| Transfers settled, provably expired, unresolved | 1,146,843, 273,157, 0. Their validity of 10 s is shorter than the outages. |
| Blocks, reads and epochs checked | 9,252, 16,730, 10 |
| Audits, all equal to the supply | 6, of which 2 during a slot move |
| Reshuffles | 7 |
| Resume time after the restart of all; otherwise | **35.7 s**; at most 6.8 s |

## Handovers

Measured with two committees of 100 on four AMD EPYC virtual machines with 8 cores: 750,000 accounts each, `mixed`, `wan` and
2,000 transfers/s. Each run settled every transfer without a violation.

| File | Settled | Evidence of the fault | Worst committee's p99 |
|---|---|---|---|
| `handover-kill-movers` | 300,000 | 13 movers killed, 13 downloads resumed | 2.0 s |
| `handover-kill-sources` | 300,000 | 20 sources killed, 19 downloads rerouted | 9.8 s |
| `handover-bad-chunks` | 240,000 | 59 invalid chunks | 2.0 s |
| `handover-weak-movers` | 300,000 | 9 movers throttled; 39 late starts, those of class `weak` included | 7.9 s |
| `handover-partition` | 340,000 | 30 validators cut off for 16 s across a switch | 5.6 s |

The high p99 values come from the first epochs, in which slow machines can lead. No 10 s window after a fault exceeded 4.0 s.
`handover-faults.toml` combines the faults in shape `deep`. Each machine checks the counts alone.

## Storage

The state has 750,000 accounts (21 MB, about 370 chunks). Measured figures are from a shared 32-core AMD EPYC virtual machine
under other load.

| Operation | Result | Kind |
|---|---|---|
| Append and fsync 64 KiB | 0.7-0.8 ms | measured |
| Write a snapshot | 93 ms | measured |
| Load and verify a snapshot from the page cache | 99 ms | measured |
| Sync the snapshot and 60 blocks of 64 KiB from 100 members | median 3.0 s, worst 5.0 s | simulated |
| The same with 45 silent members | median 5.2 s, worst 8.1 s | simulated |
| The same with only the leader answering | 118 s | simulated |

Each simulated row covers 9 runs with round trips of 20-200 ms, unlimited bandwidth and no CPU time.

```sh
go test -run '^$' -bench . -benchtime 300x ./internal/platform/storage
go test -run '^$' -bench . -benchtime 9x ./internal/service/statesync
```

These figures are measured with `scenarios/handover-large-state.toml` at four values of `accounts`: two committees of 12 under
`wan`, at 1,000 transfers/s. The four clusters ran at once on that machine.

| Accounts per committee | Catch-up of two members from empty disks | Median download, mostly paced | Peak resident memory | Worst committee's p99 |
|---|---|---|---|---|
| 750,000 | 4.9, 6.5 s | 12.2 s | 171 MiB | 1.9 s |
| 1,500,000 | 6.5, 6.6 s | 13.0 s | 246 MiB | 1.9 s |
| 3,750,000 | 9.7, 13.8 s | 13.2 s | 457 MiB | 1.8 s |
| 7,500,000 | 13.1, 14.0 s | 14.9 s | 769 MiB | 2.0 s |

`scenarios/soak.toml` ran 100 validators on an 8-core machine for one hour and 120 reshuffles. All 3.6 million transfers settled.

| Mean per validator | Second quarter | Last quarter |
|---|---|---|
| Resident MiB | 124.3 | 124.4 |
| Disk MiB | 35.1 | 35.3 |
| Goroutines | 121.3 | 121.4 |
| Peer sockets | 97.8 | 97.8 |

Only the log of epoch transitions is never pruned, because a client that starts from genesis needs all of it.

A restart executes the blocks since the newest complete snapshot again, so its duration grows with the load.
**`kill-all-large-state` has not met its resume time of 5 s.** The journal has runs of earlier builds on
[restarts](handover-cost.md#restart) and on [memory and disk use](memory-and-disk.md).

## Faulty validators

### Colluders in one committee of 100

The network has 200 validators in 2 committees, all in the root. No run forged, forked or reversed a block, penalized
an honest validator or left a payment unsettled.

Simulated, 3 seeds each, 250 ms rounds. Colluders have 1 ms links and the others 5-10 ms. With 45 colluders the test
blocks the beacon, so no reshuffle helps.

```sh
go test ./internal/lab/adversary -run Committee -v -committee-size 100 -seeds 3
```

| Colluders | Behaviors | Slowest payment of a run |
|---|---|---|
| 45 | `silent` | 3.8-7.3 s |
| 45 | Forged balances, certificates and credits; withheld votes; false timeouts | 1.8-4.2 s |
| 45 | Forged signatures; withheld credits; lies to peers and clients | 1.8-3.4 s |
| 45 | Equivocation; withheld votes | 1.1-1.8 s |
| 45 | Resignations in turn; false timeouts | 2.1-14.2 s |
| 45 | Withheld blocks and votes; censorship; slow leaders; false timeouts | 6.4-10.1 s |
| 54 | Equivocation, with both chains certified | 0.8-1.8 s |
| 54 | Forged blocks that get 54 votes; no votes for others | No block for 7-12 s, until 1 to 3 reshuffles |

Measured on 200 processes on four 8-core AMD EPYC virtual machines, with 500 ms rounds and 50 transfers/s; the latest run of each.
The attack starts in epoch 1. Latency depends on how many colluders lead in a row: three once raised the p99 to 28 s.

| Scenario | Settled | Worst committee's p99 | Penalized | Colluders in the committee, from epoch 1 |
|---|---|---|---|---|
| `colluders-45-forge` | all 4,500 | 1.7 s | 1 | 45, 37 |
| `colluders-45-fork` | all 4,500 | 1.2 s | 45 | 45, 38 |
| `colluders-54` | all 5,500 | 13.0 s | 21 | 54, 45, 35, 26 |

### Floods

Measured on one such machine, for 40 s at 300 transfers/s. All 12,000 payments settled in every run.

| Scenario | Worst committee's p99 | Peak memory of an honest validator |
|---|---|---|
| `flood-peers`: 3 of 16 validators flood | 1.7 s | 229 MiB |
| `flood-clients`: all 6 validators are flooded | 0.7 s | 187 MiB |

## Scores

In `scenarios/unfair-score.toml`, 6 of 30 processes have 300 ms of extra delay, and 6 omit the others' votes when they
lead. All 30 kept a trust of 10,000 (measured).

Measured with `salvora-lab scenario` on 60 throttled processes at 50 transfers/s for 90 s, on an 8-core AMD
EPYC virtual machine; the latest run of each. With four classes, a perfect ranking has a correlation of about 0.95.

| Scenario | Spearman | Median kB/s: rack | desktop | home | weak |
|---|---|---|---|---|---|
| `capacity-ranking.toml` | 0.950 | 7,801 | 1,742 | 520 | 58 |
| `capacity-lying-leaders.toml`: `wan`, and 12 validators lie when they lead | 0.949 | 5,120 | 1,590 | 497 | 57 |

Colluders scored about 30% above honest machines of their class.

## Assignment

`go doc ./internal/lab/assignmentmodel` defines the rules and strategies.

![Share of epochs in which some committee reaches each attacker count, by rule and strategy](assignment-rules.svg)

The plot is the output of `salvora-lab assignment-plot --epochs 10000`. The table is simulated with
`salvora-lab assignment --validators 4000 --committees 40 --attackers 0.2 --epochs 100000 --rule R --strategy S`.
A share near 3% has a standard error of 0.06 points.

| Rule | Strategy | Epochs over one third | Most attackers | Forgeable epochs | Most moved |
|---|---|---|---|---|---|
| `strata` | `mimic` | 2.48% | 42 | 0 | 24.82% |
| `strata` | `top-score` | 0.00% | 20 | 0 | 24.82% |
| `strata` | `steer` | 0.00% | 24 | 0 | 24.85% |
| `strata` | `rejoin` | 2.00% | 41 | 0 | 24.85% |
| `strata` | `interleave` | 2.85% | 44 | 0 | 24.82% |
| `strata` | `adaptive` | 2.79% | 44 | 0 | 24.82% |
| `strata` | `remainder` | 2.84% | 41 | 0 | 24.82% |
| `strata` | `outlier` | 2.89% | 42 | 0 | 24.85% |
| `uniform` | `mimic` | 2.59% | 42 | 0 | 24.85% |
| `uniform` | `top-score` | 2.59% | 42 | 0 | 24.85% |
| `greedy` | `mimic` | 2.45% | 42 | 0 | 24.82% |
| `greedy` | `steer` | 100.00% | 100 | 100,000 | 24.75% |
| `strata-compensated` | `outlier` | 3.05% | 42 | 0 | 24.85% |
| `strata-open-admission` | `rejoin` | 91.79% | 74 | 0 | 39.10% |

With `--json`, the last four columns are `share_over_third`, `max_attackers`, `forgeable_epochs` and `max_moved_share`.

### Balance

A deviation is the relative difference between one committee's mean score in one epoch and the network's. Each of the
same runs has 4 million of them:

| Rule | Strategy | Trust: largest | Capacity: p50 | p99 | Largest | Committees within 5% | Epochs with all 40 within 5% | Quorum capacity: largest |
|---|---|---|---|---|---|---|---|---|
| `strata` | `mimic` | 3.9% | 1.0% | 4.9% | 11.9% | 99.2% | 69.9% | 6.2% |
| `strata` | `top-score` | 3.4% | 0.7% | 2.8% | 5.6% | over 99.9% | over 99.9% | 6.2% |
| `strata` | `rejoin` | 4.9% | 1.0% | 4.9% | 10.7% | 99.1% | 69.4% | 6.8% |
| `strata`, `--seed 2` | `mimic` | 3.4% | 1.5% | 6.3% | 9.6% | 96.5% | 22.7% | 6.0% |
| `strata`, `--seed 3` | `mimic` | 3.5% | 2.2% | 6.8% | 9.7% | 91.9% | 3.4% | 6.2% |
| `uniform` | `mimic` | 4.3% | 8.5% | 32.1% | 68.1% | 31.1% | 0.0% | 73.2% |
| `uniform` | `top-score` | 4.5% | 7.6% | 28.6% | 60.3% | 34.6% | 0.0% | 445.0% |
| `greedy` | `mimic` | 4.7% | 0.4% | 1.2% | 2.4% | 100% | 100% | 71.7% |

*Quorum capacity* is that of a committee's 55th fastest member, which limits its throughput. It is compared with the
median over the committees.

**Mean capacity does not always stay within 5%.** One rack server more or less moves a committee's mean by 2.8%, and
a cohort's rack servers are rarely a multiple of 40, so each of the four deals gives some committees one more. The
seed of a run sets those remainders. A rule that avoids the committees which got one before can be steered
([bound and alternatives](capacity-balance.md)).
Small committees deviate more: up to 54% at 40 committees of 25.
Attackers can also lower their own committee's mean under any rule, by slowing down after the deal.

## Root state machine

Measured for 4,000 validators and 40 shards on a shared AMD EPYC virtual machine, as the range of three runs of
`go test -run '^$' -bench . -benchmem ./internal/core/assignment ./internal/core/reputation ./internal/core/rootchain`:

| Operation | Time | Allocated |
|---|---|---|
| Apply a root block with 40 headers, without signature checks | 177-182 us | 24 kB |
| Apply a closing block: scores, root schedule and state hash | 20-22 ms | 11.5 MB |
| Score a full window | 6.8-7.1 ms | 1.5 MB |
| Deal one cohort and sample the root | 152-156 us | 35 kB |

## Execution

One shard of ten with 750,000 accounts, on one core of an AMD EPYC virtual machine with
AVX-512. Blocks hold 1,500 transfers and the matching inbound credits, with 635,000 replay entries.
Each block starts with cold caches, and the machine was under other load. Times include garbage collection and exclude signatures.

```sh
go test ./internal/core/ledger -run '^$' -bench BuildBlock/retail -cpu 1 -benchtime 300x -count 3
go test ./internal/core/ledger -run '^$' -bench LargeState -cpu 1 -count 3
```

| Figure | Median | Range |
|---|---|---|
| Execution per transfer, `retail` | 6.8 µs | 6.1-7.7 |
| Allocation per transfer | 1.6 kB | |
| Live heap of the accounts, with one run per slot | 27.1 MB | |
| Prove, encode and verify a balance there (1,569 B) | 22 µs | 17-22 |
| Encode a snapshot of the accounts (21.3 MB) | 13 ms | 12-14 |
| Verify and import it | 43 ms | 42-52 |

## Gateway

One run, at commit 054b4d5. The gateway had its own machine with 8 AMD EPYC virtual cores. It followed 12 committees
of 4 with 4 million accounts, under `salvora bench --workload retail`, first at one rate and then at the other.

| Transfers/s | Duration | Cores used | Lag, median / highest | Resident memory | Disk writes | History page, median |
|---|---|---|---|---|---|---|
| 60,000, with a feed of 3,000 events/s | 300 s | 1.9 | 0.55 / 1.3 s | 0.6-0.75 GB | 90 MB/s | 3-6 ms |
| 120,000 | 130 s | 3.2-3.6 | 0.6 / 1.5 s | 0.7 GB | 180 MB/s | 7-8 ms |

No higher rate was offered. A gateway holds its backlog in memory: a pause of 25 s at 120,000/s raised resident
memory to 1.9 GB. The [journal](../decisions/gateway.md) has the details.

## Accuracy of emulated hardware

Measured from outside one validator on a shared 32-core AMD EPYC virtual machine. Its limit was changed while it ran, and
clients flooded its API. The CPU time is the kernel's, over 10 s. The clients counted the bytes for 6 s, at a host load
average above 200.

| Limit | Set | Two runs |
|---|---|---|
| CPU, cores | none | 2.33, 2.20 |
| | 0.5 | 0.457, 0.486 |
| | 0.15 | 0.153, 0.146 |
| | 0.03 | 0.033, 0.033 |
| Upload, Mbit/s | 50 | 10.3, 42.7 |
| | 10 | 7.31, 9.89 |
| | 1 | 1.00, 1.00 |
| Download, Mbit/s | none | 182, 328 |
| | 200 | 92, 65 |
| | 50 | 39, 29 |
| | 5 | 4.96, 4.83 |

The CPU rows used `salvora-lab flood --rate 3000`. The row for 0.03 cores covers 60 s; after the first 15 s, both runs
used 0.030 cores.

Time lost to a wakeup more than 3 ms late is not made up, so a busy host stays well below
the higher limits. The flood was too small to reach those of class `rack`.

Without limits, the limiter adds 38 to 121 ns to a callback that sends one message, and no timer or system call
(`go test -run '^$' -bench . ./internal/platform/hardware`). Without the configuration key `limits_file`, connections are not
wrapped at all.
