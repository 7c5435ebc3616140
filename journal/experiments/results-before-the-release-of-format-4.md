# Results before the release of format 4

The performance page held these figures until the [final runs](large-runs.md#the-release-against-eb550a5) replaced them. Unless a commit is named, they are of format 2 (63b044f) with rounds of 333 ms,
on AMD EPYC virtual machines whose instruction sets were not recorded.

## 1,000 processes without AVX-512

`wide` at 60,000/s with `mixed`, `wan` and 30 s epochs, on 24 machines of 8 cores. Each row is [one run](large-runs.md#lagging-leaders-and-the-block-interval) of 50-70 s.
Machines A are Zen 3. Machines B are Zen 4 with AVX-512 off, and lost up to half of their time to other tenants; their load generator sent up to 6 s late, which the latencies include.
c2a278e4 had today's default of one shard block per round.

| Machines | Commit | Fault | p50, s | Worst committee's p99, s | Expired |
|---|---|---|---|---|---|
| A | c2a278e4 | | 1.77 | **10.0** | 0 |
| A | c2a278e4 | 10% killed | 1.62 | **3.3** | 0 |
| B | eb550a5 | | 2.62 | **17.5** | 0 |
| B | ca07caef | | 2.02 | **10.9** | 0 |
| B | ca07caef | 10% killed | 1.75 | **4.2** | 0 |
| B | ca07caef | Power loss of all for 7 s; 8% stay down | 5.5 | **41** | **19,635** |

A block's mean time to finality is 1.4 s, of which the root takes 1.0 s. After the power loss, the median waiting payment settled 11-12 s after the restart.

## 1,000 processes of format 2

`mixed`, `wan`, 30 s epochs, 24 machines of 8 cores. `wide` is 40 x 25, and `deep` 10 x 100. Every audit equaled the supply.
Lists have one figure for each run, and bold ones miss 3 s.

| Shape | Transfers/s | Seconds | Fault | p50, s | Worst committee's p99, s | Worst 10 s window, s | Expired |
|---|---|---|---|---|---|---|---|
| `wide` | 60,000 | 115 | | 1.50-1.54 | 2.66, 2.01, 2.00 | 2.3, 2.1, 2.1 | 0 |
| `wide` | 60,000 | 61 | 10% and the root leader killed | 1.58 | **4.07** | 3.4; the next 2.0 | 0 |
| `wide` | 60,000 | 60 | Two machines cut off for 35 s | 1.58 | **3.98** | 3.2; the next 2.2 | 0 |
| `wide` | 80,000 | 115 | | 1.61-1.65 | **4.09**, 2.92, 2.64 | 3.0, 2.5, 2.4 | 0 |
| `wide` | 90,000 | 115 | | 1.62 | **3.72** | 2.8 | 0 |
| `wide` | 120,000 | 60 | | 2.09-2.34 | **27, 42, 32** | 24, 38, 26 | **Up to 0.8%** |
| `deep` | 15,000 | 105 | | 1.22-1.27 | 1.63, 1.79, 1.58 | 1.7, 1.9, 1.6 | 0 |
| `deep` | 15,000 | 60 | 20% paused for 40 s | 1.28 | **3.44** | 3.2; the next 2.7 | 0 |
| `deep`, 32 machines | 15,000 | 300 | `cheating-fifth.toml`, 250 ms rounds | 1.23 | **8.01** | 10.0 | 0 |
| `deep`, 36 machines | 30,000 | 40 | | 1.34 | 2.19 | 2.3 | 0 |
| `deep`, 36 machines | 60,000 | 105 | | 1.62-1.75 | **8.88, 3.88, 8.72** | 8.4, 3.9, 8.6 | 0 |
| `wide`, 64 machines of 4 cores, 78146f7 | 60,000 | 105 | Internet conditions instead of `wan` | 1.55-1.57 | **5.44**, 2.52 | 4.8, 2.3 | 0 |

In `cheating-fifth`, the attackers led 21% of the terms, and every honest validator kept full trust.
Capacity scores ranked the hardware with a correlation of 0.94.

A [check](independent-checking.md) of 1.8 million transfers on `wide`, through a partition and a power loss of every machine, found no violation
of P1-P5 or of `settled`.

## One machine

Versions ran alternately, three times each, on 32 cores without AVX-512. The [journal](final-single-machine.md) has the commands and each run.

| Measurement | Earlier version | Format 2 |
|---|---|---|
| 4 x 25 at 10,000/s: worst committee's p99 | `baseline`: 3.37-4.24 s | 0.60-0.64 s |
| 4 x 25, `wan`, 16,000/s: p50 | v0.1.0: 1.76-2.05 s | 0.95-1.06 s |
| The same: worst committee's p99 | v0.1.0: 2.54-3.35 s | 1.23-1.54 s |
| Validator CPU at 20 x 10: fixed, and per transfer (medians) | v0.1.0: 0.061 cores + 43 µs | 0.065 cores + 27 µs |
| The same on a busy machine with AVX-512 | v0.1.0: 0.042 cores + 23 µs | 0.054 cores + 21 µs |

| Operation | Command and size | Result |
|---|---|---|
| Entry node's CPU for a single call | `bench --mode wallet`, 2 x 8, 3 runs, AVX-512 | 231-394 µs at 2,000/s; 165-239 µs at 8,000/s |
| [First small payment](../decisions/account-price-of-existing-payees.md) from a shard to a payee, with an account price | `bench --mode wallet --trace`, 3 x 4, `wan`, 4 cores, 3 runs | p50 of 0.80-0.88 s, and 0.75-0.76 s for later ones |
| Small payments to distinct payees, with an account price | `bench --workload uniform --rate 8000`, 3 x 3, 4 cores, AVX-512, 3 runs | 100-115 µs and 1.7 kB per transfer and member; 65-68 µs without a price |
| [Migration](../decisions/migration.md), on an earlier commit | `migrate`, 30 million accounts | 11.9 s and 5.1 GB |
| [Gateway catch-up](../decisions/history-archive.md), on an earlier commit | `journal/experiments/history-outage.py`, 15 minutes at 100/s | 26 s |

Each flood ran once, for 5 minutes, against 2 x 4 validators with `--fee 1 --account-price 1000` on 8 cores. Honest payers in its slot and
shard sent 500 transfers/s, and none of those expired.

| `salvora-lab flood-state` | Honest p99 | Cost to its sender |
|---|---|---|
| `--accounts --rate 300` | 0.65 s | 147 million units, for 130,000 accounts |
| `--rate 10000` | 0.60 s | 2.9 million units |
| `--rate 32000` | 2.47 s | 8.5 million units |

`soak.toml` passed: 3.6 million transfers settled in one hour with 118 reshuffles, and the worst committee's p99 was 2.3 s.

## A member's CPU

In µs for each transfer of its shard, with its own clients and the root chain; the median of [three runs](cpu-in-wide.md#result) on one machine, and eb550a5 in parentheses:

| Transfers/s per shard | Member | Leader | Member with AVX-512 | Leader with AVX-512 |
|---|---|---|---|---|
| 1,500, in 4 x 10 | 37 (43) | 56 (75) | 30 (35) | 43 (59) |
| 6,000, in 2 x 8 | 22 (27) | 26 (42) | 17 (23) | 21 (36) |

The goal of half is missed. The profile is flat, and most of it is fixed work for each block, round and message.

## Large states

Two shards of 7.5 million accounts, 8 validators without CPU limits, `wan`, `uniform` at 4,000/s, on 3 shared cores without AVX-512 ([three runs](large-states.md)):

| Measure | Result |
|---|---|
| Resident memory of a member; a mover's peak | 430-590 MiB; 1.1-1.3 GiB |
| Restart under load, until ready | 4.4-5.4 s |
| Download at 50 Mbit/s | 54-58 s |
| Worst committee's p99, with handovers | 0.8-1.1 s |

## Simulated target network

40 committees of 100 with a root of 600, `mixed` hardware and 60,000 transfers/s had a p50 of 1.33 s, a worst p99 of 2.12 s and a visible reshuffle,
in one simulated run of 13 s with [preset capacities](root-hops.md). The simulator's costs are those of CPUs without AVX-512.

## Against CometBFT

One unthrottled committee and `benchmarks/cometbft` each ran on 16 cores without AVX-512, which also generated the load. These are the highest rates tried
with a p99 within 3 s, in [single runs of 8-12 s](cometbft-comparison.md); Salvora is 5278a097.

| Validators | Salvora | CometBFT | CometBFT with bundled transactions |
|---|---|---|---|
| 4 | 80,000/s; not 90,000 | 40,000/s; not 80,000 | 80,000/s; not 160,000 |
| 16 | 45,000/s; not 60,000 | 20,000/s; not 40,000 | Not 40,000/s |

## Missed goals

| Goal | Bottleneck |
|---|---|
| A p99 of 1.5 s | A payment [waits for three blocks](../decisions/block-alignment.md), and root finality takes 0.7 s over six hops. The worst committee is usually the hottest payer's, under a `desktop` leader on a busy machine. |
| Invisible reshuffles | On `wide`, the worst second's p95 is 290-340 ms above the median's; the limit is 250 ms. `deep` met it in two of three runs. |
| 3 s with 10% killed | Three of 40 committees exceeded it, and payments sent up to 7 s after the kill were affected. |
| `wide` at 120,000/s; `deep` at 60,000/s | The hottest payer's committee falls behind at about 9,000/s, where a `desktop` leader has [little CPU left](committee-collapse.md) to drain a backlog. The machines were 49-94% busy. |
| 3 s in every run under internet conditions | One committee was late for part of one run. The cause is not isolated. |
| 3 s under attack | The behaviors of `cheating-fifth` give [2.6-5.5 s](worst-committee.md) at 4 x 25 (simulated). Faulty root and shard leaders in a row cost 1-2 s each. |
| 0.03 cores plus 12 µs | The [profile](validator-cpu.md) is flat: execution, connections, scheduling and BLS each take 12-17%. |
| 200 µs for a single call | [Go's HTTP/2 server](single-call.md) |

These scenarios failed their latest run. None of them violated P1-P5.

| Scenario | Missed limit |
|---|---|
| `cheating-fifth` | A p99 of 8.0 s; the limit is 3 s. |
| `sleeper-strike` with `mixed` and `wan` | With 1,000 validators, format 2 left one of 103 offenders without a penalty. Format 3 passes with 200. |
| `sleeper-silence` with 200 validators | As one of three clusters on a saturated machine: windows of up to 12.9 s, and too few reshuffles. A copy with 20 validators passed. |
| `reshuffle-at-scale` | The worst second's p95 was 561 ms above the median's. |
| `overload` | Memory and disk grew by 1.3-1.7 times while the replay table filled; the limit is 1.2. It meets its rate and its recovery time. |
| `overload-small` | On 4 shared cores, its generator fell behind: 5,841/s against 6,300/s, and a p99 of 84 s. Memory grew by 1.12, and disk use by 0.95. |
| `hot-payee`, `flooding-payer`, `payer-burst` | A p99 of 5.6, 4.2 and 3.4 s; the limit is 3 s. |
| `drain-hot-payer` | A p99 of 6.3 s; the limit is 6 s. |

On one machine of 32 cores, `slow-hot-committee` passed with a peak queue of 16,106 payments, and `kill-all` resumed after 3.2 s
(one run each). On several machines, an earlier build of `kill-all` took 7.7 s against a limit of 5 s.

[journal/experiments/large-runs.md](large-runs.md#scenarios) lists the scenarios that passed, and those without a run on this commit.
[journal/experiments/attack-and-handover-scenarios.md](attack-and-handover-scenarios.md) has the runs of `colluders-*`, `handover-*`, `sleeper-*` and `combined-faults` on format 3.

## Limits

- A `weak` machine cannot execute 1,500 transfers/s. It serves as a [light validator](../../docs/operations.md#light-validators).
- Cheating leaders delay payments in [several ways](../../docs/known-issues.md#delays-by-faulty-or-slow-validators).
- A saturated shard can keep moving slots frozen for 3 s.
- A committee's mean capacity [can deviate](capacity-balance.md) by over 5% from the network's.
- The root block grows with the number of committee pairs that exchange payments, which is [the first limit](full-size-simulation.md#400-committees) of a larger network.
- The API tells clients apart by address, so a flood from many addresses gets many shares.
