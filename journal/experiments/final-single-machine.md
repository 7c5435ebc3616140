# Commit 63b044f on one machine

All figures are measured, except in the last section. Versions ran alternately, each run on a new cluster, and a cell lists its runs in order.
No run was repeated or left out. Clusters used loopback, TLS and fsync, and shared their cores with the load generator.
*Worst p99* is the worst committee's p99 from submission to `settled`.

| Machine | Processor | Other load |
|---|---|---|
| Idle | 32 AMD EPYC virtual cores without AVX-512 | None, but its host had other tenants |
| Busy | 32 AMD EPYC virtual cores with AVX-512, of which the runs used at most 22, with `nice -n 5` | A soak test of 100 validators, and other tests |

## Against the baseline

**The worst p99 fell from 4.09 s to 0.63 s, and validator CPU by 42%** (medians, idle machine). Each run had 3 reshuffles, settled all 320,000 transfers and passed its checks.

```sh
salvora cluster up --dir D --validators 100 --committees 4 --accounts 1000000 --epoch 10s
salvora bench --dir D --workload retail --rate 10000 --duration 32s --seed K --json   # K is 1, 2, 3
```

| Measure | `baseline` (cd49c11) | 63b044f |
|---|---|---|
| Settle p50, s | 1.69, 0.95, 0.86 | 0.38, 0.38, 0.38 |
| Worst p99, s | 4.24, 4.09, 3.37 | 0.64, 0.60, 0.63 |
| Validator CPU, s | 910, 848, 806 | 491, 488, 490 |
| CPU per transfer per member, µs | 114, 106, 101 | 61, 61, 61 |
| Wait for the host's processors, s | 22.4, 14.6, 3.9 | 3.7, 2.3, 2.3 |

## Against v0.1.0

**Latency about halved** (idle machine). CPU fell by 9-13% in each pair of runs, but the ranges overlap. Each run had 3 reshuffles, settled all 528,000 transfers and passed its checks.

```sh
salvora cluster up --dir D --validators 100 --committees 4 --accounts 1000000 --epoch 10s --network wan
salvora bench --dir D --workload retail --rate 16000 --duration 33s --seed K --json   # K is 1, 2, 3
```

| Measure | v0.1.0 (b4ee068) | 63b044f |
|---|---|---|
| Settle p50, s | 2.05, 1.76, 1.82 | 1.06, 0.96, 0.95 |
| Worst p99, s | 3.35, 2.54, 2.82 | 1.54, 1.27, 1.23 |
| Validator CPU, s | 834, 694, 716 | 757, 620, 625 |
| Load generator's CPU per transfer, µs | 32.3, 26.5, 27.5 | **42.7, 34.1, 34.5** |
| Wait for the host's processors, s | 8.9, 0.7, 1.6 | 8.7, 1.7, 0.5 |

## Validator CPU

**The cost per transfer fell, but the fixed cost did not.** With AVX-512 it rose by 29%, so at both rates a validator used about as much CPU as in v0.1.0, or more.

```sh
python3 journal/experiments/validator-cpu.py bin/salvora 3000 30000 --validators 200 --committees 20 --root-size 80 --accounts 4000000
```

| Machine | Commit | Fixed, cores | Per transfer, µs | Cores at 30,000/s | Worst p99 at 30,000/s, s |
|---|---|---|---|---|---|
| Idle | v0.1.0 | 0.066, 0.060, 0.061 | 43.2, 44.5, 42.2 | 0.126, 0.123, 0.119 | 5.29, 3.57, 3.71 |
| Idle | 63b044f | 0.064, 0.065, 0.065 | 25.5, 27.1, 30.1 | 0.101, 0.104, 0.108 | 2.63, 2.16, 2.24 |
| Busy | v0.1.0 | 0.046, 0.042, 0.041 | 24.1, 23.2, 23.1 | 0.079, 0.074, 0.073 | 4.73, 4.73, 3.25 |
| Busy | 63b044f | 0.056, 0.054, 0.052 | 18.2, 20.6, 21.2 | 0.078, 0.083, 0.082 | **22.0**, 2.72, 2.20 |

The busy machine's load average was 78-245 after these runs. The cause of the 22 s was not isolated.

## Entry node's CPU for a single call

The runs had 14 cores of the busy machine, at a load average of 24-32. Each cluster ran 2,000/s and then 8,000/s, and all transfers settled.
[The earlier figures](../decisions/admission.md) are from an idle machine, so the difference is not a measured gain.

```sh
salvora cluster up --dir D --validators 16 --committees 2 --accounts 100000
salvora bench --dir D --mode wallet --rate R --duration 7s --seed K --json
```

| Rate | `entry_cpu_us_per_payment` | Worst p99, s |
|---|---|---|
| 2,000/s | 394, 329, 231 | 0.53, 0.52, 0.52 |
| 8,000/s | 165, 239, 205 | 0.61, 0.59, 0.59 |

## State floods

Each flood ran once, for 5 minutes on 8 cores of the busy machine, at a mean load average of 32-44. The honest trace has 500 transfers/s among
the first 750,000 accounts. Its payers alternate between the flood's slot and the rest of that shard. All 150,000 honest transfers settled in each run.
The trace differs from that of [the earlier runs](../decisions/flood-fairness.md).

```sh
salvora cluster up --dir D --validators 8 --committees 2 --accounts 1500000 --fee 1 --account-price 1000
salvora-lab flood-state --dir D FLAGS &
salvora bench --dir D --trace honest.csv --skip-replay --json
```

| Flags | Honest p50, s | Honest worst p99, s | Flood sent | Flood committed | Cost, units |
|---|---|---|---|---|---|
| `--accounts --rate 300` | 0.42 | 0.65 | 86,566 | 507 batches of 256 payees | 146,761,357 |
| `--rate 10000` | 0.31 | 0.60 | 2,887,077 | 2,883,771 | 2,883,771 |
| `--rate 32000` | 0.50 | 2.47 | 8,995,684 | 8,533,307 | 8,534,909 |

## Scenarios

**17 of 20 scenarios passed, and three missed limits of time or rate.** In all 20, every transfer settled and the checker found no violated promise.
Each ran once on the busy machine with `salvora-lab scenario scenarios/NAME.toml --json`. They are all files with at most 100 validators, except
`soak`, `payer-burst`, `drain-hot-payer` and `kill-all-large-state`. Latencies include the injected outages.

The first seven ran two at a time, beside a simulation and up to 400 other validators, which together saturated the processors and the disk. The rest ran one at a time.

| Scenario | Result | Settled | Expired | p50, s | Worst p99, s | Mean load average |
|---|---|---|---|---|---|---|
| `settled-cheating-leaders` | Passed | 30,000 of 30,000 | 0 | 0.95 | 5.55 | 213 |
| `kill-all` | **Failed** | 400,000 of 400,000 | 0 | 2.52 | 18.90 | 319 |
| `settled-kill-payer` | Passed | 35,000 of 35,000 | 0 | 0.73 | 15.14 | 420 |
| `slow-links` | **Failed** | 144,000 of 144,000 | 0 | 2.07 | 4.92 | 311 |
| `kill-tenth` | Passed | 550,000 of 550,000 | 0 | 0.54 | 11.46 | 343 |
| `drain-backlog` | **Failed** | 225,000 of 225,000 | 0 | 2.06 | 14.27 | 513 |
| `outbound-only` | Passed | 100,000 of 100,000 | 0 | 1.28 | 7.34 | 494 |
| `pause-leaders` | Passed | 75,000 of 75,000 | 0 | 0.31 | 0.97 | 194 |
| `isolate-committee` | Passed | 60,000 of 60,000 | 0 | 0.32 | 25.29 | 65 |
| `split-committee` | Passed | 80,000 of 80,000 | 0 | 0.31 | 7.13 | 50 |
| `split-root` | Passed | 75,000 of 75,000 | 0 | 0.33 | 15.69 | 28 |
| `wipe-disks` | Passed | 65,000 of 65,000 | 0 | 0.30 | 0.85 | 18 |
| `roll-back-disks` | Passed | 65,000 of 65,000 | 0 | 0.31 | 0.87 | 26 |
| `kill-all-repeatedly` | Passed | 70,000 of 70,000 | 0 | 0.34 | 10.18 | 65 |
| `capacity-ranking` | Passed | 4,500 of 4,500 | 0 | 0.29 | 0.63 | 58 |
| `flood-clients` | Passed | 12,000 of 12,000 | 0 | 0.29 | 0.51 | 30 |
| `capacity-lying-leaders` | Passed | 4,500 of 4,500 | 0 | 0.78 | 1.04 | 21 |
| `flood-peers` | Passed | 12,000 of 12,000 | 0 | 0.29 | 1.17 | 52 |
| `unfair-score` | Passed | 3,000 of 3,000 | 0 | 0.33 | 1.46 | 40 |
| `handover-large-state` | Passed | 100,000 of 100,000 | 0 | 0.79 | 1.19 | 27 |

| Scenario | Violated limit | Measured |
|---|---|---|
| `kill-all` | `resume_time` of 5 s | 11.46 s |
| `slow-links` | `min_reshuffles` of 4 | 1, at 9 s of 60 s, with 10 s epochs |
| | `settle_p99` of 3 s | 4.92 s; by 10 s window 2.2, 0.8, 2.7, 5.1, 5.0 and 4.0 s |
| | `min_rate` of 2,350/s | 2,327/s |
| `drain-backlog` | `settle_p99` of 3 s, from 30 s on | 3.44 s |

All three failures occurred while the machine was saturated. No run tested whether that was their cause.

## Simulated target network

Each row is one simulated run. Both settled all 720,000 transfers. With 333 ms rounds the first load spans no reshuffle, so the second starts later.

```sh
salvora-lab simulate-scale --validators 4000 --committees 40 --root-size 600 --hardware mixed --rate 60000 --warm-up W --duration 12s --round 333ms
```

| Warm-up | Reshuffle | Settle p50, s | Settle p99, s | Worst p99, s | Resends | Capacity correlation | Simulator's CPU time |
|---|---|---|---|---|---|---|---|
| 65 s | None | 1.48 | 1.96 | 2.28 | 1,235 | 0.972 | 26 minutes |
| 85 s | At 10.1 s | 1.45 | 1.89 | 1.97 | 690 | 0.974 | 30 minutes |

In both runs **the lowest trust of an honest `weak` machine was 0**; that class had a mean of 9,967 and 9,970. Every other machine had 10,000.
