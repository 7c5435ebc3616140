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

## Scenarios

**No completed history check found a violation, but `overload-small` has no result, and `flooding-payer`, `hot-shard` and `slow-service-fifth-small` failed.**
The command was `salvora-lab scenario FILE --json`, with unchanged files and AVX-512 off. Runs on 32 cores had their own machine.
The others were pinned on a shared machine of 32 cores, whose load average at their start and end is given. Repeats served to compare with d197c9fd, and all are listed.

| Scenario | Commit | Cores | Disturbance | Result | Worst p99, s |
|---|---|---|---|---|---|
| `overload-small` | 9a57582a | 10 | Load 24, 18; over 200 in between | **No report**: a signal interrupted it after 18 minutes, while it waited for one of 16 validators to be ready | |
| `flooding-payer` | ad922ac4 | 32 | Host wait 1,746 s | **Failed**: 52 s for other payers instead of 3; 60% expired | 52 |
| `hot-shard` | ad922ac4 | 32 | Host wait 1,301 s | **Failed**: no move completed, and 21,372 expired | 45 |
| | 9d5fc95b | 32 | Host wait 10 s | **Failed**: a move's extra wait of 7.6 s instead of 3, and a load ratio of 2.0 instead of 1.3 | 6.8 |
| | d197c9fd | 32 | Host wait 65 s | **No report**: cut off by a timeout of 250 s, at 140 of 150 s of load | |
| `slow-hot-committee` | ad922ac4 | 32 | Host wait 1 s | Passed: 2.3 s in other committees; 117 expired | 30 |
| `slow-service-fifth-small` | 9a57582a | 4 | Load 24, 62; 19, 186; 113, 60 | **Failed** three times: attackers led 4, 4 and 5 terms, and as many honest validators 4.0, 2.8 and 4.0 | 3.3, 2.8, 1.8 |
| | d197c9fd | 4 | Load 34, 40; 186, 113; 60, 34 | Passed twice, then **failed**: 6 terms against 6.0, and the latency | 2.1, 2.5, 4.2 |
| `live-upgrade-faults` | 9a57582a | 4 | Load 24, 56; 19, 243 | **Failed**, then passed | 0.6, 24 |
| | d197c9fd, with its own file | 4 | Load 21, 227 | Passed | 5.5 |
| `live-upgrade` | 9a57582a | 4 | Load 21, 173 | Passed | 2.5 |
| `capacity-lying-leaders` | 9a57582a | 8 | Load 24, 56 | Passed | 2.9 |
| `capacity-ranking` | 9a57582a | 8 | Load 56, 44 | Passed | 0.6 |
| `kill-tenth-wide-small` | 9a57582a | 4 | Load 56, 64 | Passed | 1.1 |
| `drain-backlog` | 9a57582a | 8 | Load 44, 32 | Passed | 11.3 |

- **`slow-service-fifth-small` probably regressed**, in its limit `attackers_lose_work`. The likely cause is the longer terms, which leave fewer draws in 75 s; it was not isolated.
- **`live-upgrade-faults`**: the rolling restart ended at 50-52 s in all three runs. In the failed one, the outdated validator had exited for version 6 at about that time, so the wait for the end of the notice
  never ended and the faults came after the load. All payments settled. Why the upgrade came earlier than in the other runs, whose notice ended at 60-61 s, is not established.
- **`hot-shard`** needs about 40 cores and had 32. Without a complete control, a regression is neither shown nor excluded. On more cores, e60a89eb had a p99 of 2.2 s and an extra wait of 3.8 s.
- **`overload-small`** had sent its whole load. 398,000 transfers were in flight 5 s after the load fell to 3,500/s, and 28,000 after 40 s, so it very probably still misses its 3 s. Its history was not checked.
- **`flooding-payer`** had a p99 of 39 s before the flood began, so its ordinary load is still an overload on these processors. It has no control.

**Not run:** `shifting-hot-spot` and `hot-payer-neighbors`, which need about 40 cores, and `handover-faults`, which has 1,000 validators.
