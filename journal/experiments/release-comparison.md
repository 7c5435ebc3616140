# Commit 7822c169 against earlier versions and CometBFT

All figures are measured. Each of the three comparisons had its own virtual machine: 32 AMD EPYC cores of family 25, without AVX-512, and Go 1.26.8.
It ran nothing else, but its host had other tenants. *Host wait* is the total time that its cores waited for the host's during a run.
Versions ran alternately with equal seeds, and a cell lists its runs in order. No run was repeated or left out.
Clusters used loopback, TLS and fsync, and shared their cores with the load generator. *Worst p99* is the worst committee's p99 of settlement, and *CPU* is per transfer per member.

```sh
export GODEBUG=cpu.avx512f=off,cpu.avx512vl=off
salvora cluster up --dir D --validators 100 --committees 4 --accounts 1000000 --epoch 10s
salvora bench --dir D --workload retail --rate R --duration 33s --seed K --json
```

## Against the first working version

**At 10,000/s the worst p99 fell from 3.57 s to 0.59 s, and CPU by 55%** (medians). Each run had a new cluster and 3 reshuffles, settled all 330,000 transfers and passed its checks. The seeds were 8101-8103.

| Commit | p50, s | Worst p99, s | CPU, µs | Host wait, s |
|---|---|---|---|---|
| cd49c114 | 1.20, 1.13, 0.98 | 3.57, 4.01, 3.23 | 108, 103, 100 | 13, 39, 22 |
| 7822c169 | 0.36, 0.39, 0.34 | 0.59, 0.60, 0.57 | 46, 48, 44 | 6, 39, 0.5 |

## Against eb550a5

**CPU fell by 20-29%** (medians). At 35,000/s, 7822c169 stayed within 3 s in two runs of three, and eb550a5 in none.
Below saturation, the ranges of the latencies overlap.

A run offered 10,000/s and then 35,000/s to one cluster, with 3 or 4 reshuffles at each. It then offered 12,000/s to a new cluster, which had
`--hardware mixed --network wan` instead of `--epoch 10s`, and one reshuffle. The seeds were 82011-82013, 82021-82023 and 82031-82033.

| Load | Commit | p50, s | Worst p99, s | CPU, µs | Median member receives, B | Invisible reshuffles |
|---|---|---|---|---|---|---|
| 10,000/s | eb550a5 | 0.39, 0.40, 0.38 | 0.60, 0.64, 0.60 | 67, 69, 59 | 430, 459, 461 | yes, yes, yes |
| | 7822c169 | 0.38, 0.39, 0.35 | 0.61, 0.60, 0.59 | 47, 51, 45 | 451, 476, 477 | yes, yes, yes |
| 35,000/s | eb550a5 | 3.58, 3.85, 0.89 | **18.5, 30.8, 4.12** | 39, 43, 33 | 386, 413, 339 | no, no, no |
| | 7822c169 | 0.90, 0.74, 0.45 | **8.30**, 1.87, 2.10 | 30, 28, 24 | 361, 381, 385 | no, no, no |
| 12,000/s, `mixed`, `wan` | eb550a5 | 1.08, 1.09, 1.07 | 1.47, 1.70, 1.38 | 50, 56, 51 | 275, 277, 273 | yes, no, yes |
| | 7822c169 | 1.13, 1.04, 1.01 | 2.33, 1.30, 1.33 | 45, 40, 37 | 289, 298, 298 | no, yes, yes |

The host wait was 26, 76 and 4 s for eb550a5, and 89, 39 and 12 s for 7822c169. All checks passed. In the second run of eb550a5 at 35,000/s,
4,185 of 1,155,000 transfers expired; every other transfer settled.

## One committee against CometBFT

**The aim of twice CometBFT's rate is met only with 16 validators and without its bundles. With 4 validators and bundles, CometBFT is faster.**
The host disturbed this comparison badly: the host wait was 2,767, 1.7 and 479 s for CometBFT, and 386, 26 and 0.4 s for Salvora.
CometBFT therefore has one undisturbed run, its second, and the ratios use only that one, against Salvora's second and third.

```sh
go build -C benchmarks/cometbft -tags pebbledb -o ../../bin/cometbft .
taskset -c 0-15 bin/cometbft --database pebbledb --validators N --rate R --duration 10s --seed K   # and the table's flags
taskset -c 0-15 salvora cluster up --dir D --validators N --committees 1 --accounts 750000
taskset -c 0-15 salvora bench --dir D --rate R --duration 10s --seed K --signing-time 5s --json
```

Both were built at 7822c169, with the [earlier tuning](cometbft-comparison.md) and seeds 8301-8303. Each step had a new cluster. The rate rose by 12% after a p99 within 3 s, and otherwise fell,
until two steps bracketed the limit, for at most 4 steps (3 with seeds 8302 and 8303). CometBFT's first run hit a timeout of 500 s before it saved its state, so its
second and third runs had the seeds 8301 and 8302, and up to 4 and 3 steps. Steps of 10 s overstate the rate that either system holds for long, and a ratio is uncertain by one step.

| Validators | System | Highest rate within 3 s, thousands/s | Salvora's rate over this one |
|---|---|---|---|
| 4 | Salvora | 64.1, at least 80.4, 90.0 | |
| | CometBFT | under 51.2, 64.3, 57.4 | 1.3-1.4 |
| | `--bundle 256` | under 99.6, 140.0, under 111.6 | **0.6** |
| 16 | Salvora | 43.8, 49.0, 54.9 | |
| | CometBFT, `--gossip-peers 2` | under 14.2, 17.9, 15.9 | 2.7-3.1 |
| | `--bundle 256` | under 25.0, 22.3, under 17.8 | 2.2-2.5 |
| | `--bundle 256 --gossip-peers 2` | not reached, 27.9, 24.9 | 1.8-2.0 |

Every step follows, as thousands/s and the p99 in seconds. All transfers settled, except 596,839 in the marked step, and Salvora's checks passed.

| Validators, system | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 4, Salvora | 90: 11.9; 80.4: 11.9; 71.7: 8.3; 64.1: 1.5 | 64.1: 0.9; 71.7: 1.0; 80.4: 1.7 | 80.4: 1.3; 90: 1.4; 100.8: 5.6 |
| 4, CometBFT | 72: 5.2; 64.3: 14.3; 57.4: 12.8; 51.2: 12.6 | 72: 4.0; 64.3: 0.9 | 64.3: 6.1; 57.4: 1.9 |
| 4, bundles | 140: 15.4; **125: timeout**; 111.6: 12.6; 99.6: 7.0 | 140: 2.5; 156.8: 3.8 | 140: 4.1; 125: 3.1; 111.6: 5.5 |
| 16, Salvora | 49: 5.3; 43.8: 0.9 | 43.8: 0.8; 49: 1.0; 54.9: 3.7 | 49: 1.3; 54.9: 1.0; 61.5: 7.2 |
| 16, gossip | 20: 20.7; 17.9: 12.3; 15.9: 11.8; 14.2: 16.3 | 20: 3.4; 17.9: 1.1 | 17.9: 5.3; 15.9: 2.0 |
| 16, bundles | 28: 10.8; 25: 7.3 | 28: 4.1; 25: 4.3; 22.3: 2.8 | 22.3: 5.0; 19.9: 10.9; 17.8: 8.4 |
| 16, both | | 35: 5.1; 31.2: 3.6; 27.9: 2.9 | 27.9: 5.2; 24.9: 1.6 |

With 4 validators at 90,000/s, Salvora's validators used 60 s of CPU for 10 s of load, so the 16 cores were not the limit. The limiting stage was not isolated here.

## Not measured

CPU by role, the cost of a single `Submit` call, `pay --file` and AVX-512 were not compared at this commit.
Earlier commits are in [cpu-in-wide.md](cpu-in-wide.md), [single-call.md](single-call.md) and [pay-by-key.md](../decisions/pay-by-key.md).
