# Version 5 against d197c9fd on one machine

All figures are measured. Each comparison had its own virtual machine: 32 AMD EPYC cores of family 25, without AVX-512, and Go 1.26.8.
It ran nothing else, but its host had other tenants. *Host wait* is the total time that its cores waited for the host's during a run.
Versions ran alternately with equal seeds, and a cell lists its runs in order. No run was left out. Version 5 was still changing, so each row names its commit.

## Latency and CPU

**Against d197c9fd, the median latency is about the same, and the ranges of CPU and of the worst p99 overlap, except for a gain of 0.02 s at 10,000/s.**
The median of the worst p99 is higher at 35,000/s (2.66 s against 1.89) and with `mixed` and `wan` (1.50 s against 1.27). Three runs cannot tell that from noise.
Against the first working version, the worst p99 fell from 3.13 s to 0.58 s, and CPU by 56% (medians).

```sh
export GODEBUG=cpu.avx512f=off,cpu.avx512vl=off
salvora cluster up --dir D --validators 100 --committees 4 --accounts 1000000 --epoch 10s
salvora bench --dir D --workload retail --rate R --duration 30s --seed K --json
```

Against d197c9fd, one cluster got 10,000/s and then 35,000/s, with 3 reshuffles at each. The last pair had new clusters with `--hardware mixed --network wan --seed N`
(N = 1, 2, 3) instead of `--epoch 10s`, a load of 33 s and one reshuffle. Every transfer settled, and all checks passed. CPU is per transfer per member.

| Load, seeds | Commit | p50, s | Worst p99, s | CPU, µs | Host wait, s |
|---|---|---|---|---|---|
| 10,000/s, 91041-91043 | cd49c114 | 1.86, 0.85, 0.73 | **5.26, 3.13**, 2.57 | 112, 102, 96 | 41, 13, 0.6 |
| | 9a57582a | 0.36, 0.34, 0.35 | 0.58, 0.57, 0.58 | 46, 45, 43 | 1.4, 0.3, 0.1 |
| 10,000/s, 91011-91013 | d197c9fd | 0.38, 0.38, 0.37 | 0.61, 0.60, 0.59 | 52, 48, 47 | 28, 46, 7 |
| | dab41685 | 0.34, 0.36, 0.34 | 0.57, 0.59, 0.58 | 46, 49, 45 | 42, 31, 0.6 |
| 35,000/s, 91021-91023 | d197c9fd | 0.70, 0.57, 0.49 | 1.89, 1.64, 2.83 | 28, 26, 25 | Included above |
| | dab41685 | 0.58, 0.58, 0.49 | 2.92, 2.66, 1.86 | 26, 25, 24 | Included above |
| 12,000/s, `mixed`, `wan`, 91031-91033 | d197c9fd | 1.01, 1.00, 1.00 | 1.33, 1.25, 1.27 | 42, 35, 36 | 2.8, 0.7, 0.9 |
| | af609130 | 1.03, 0.95, 1.00 | 1.72, 1.21, 1.50 | 40, 34, 38 | 1.4, 0.3, 1.7 |

In the first and third runs of af609130, only the first 10 s of the load were slower: a p99 of 1.74 and 1.52 s, against 1.21-1.27 s for d197c9fd. The cause is not established.
