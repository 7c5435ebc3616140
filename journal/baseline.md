# Baseline

The tag `baseline` is commit `cd49c114ae79e3315cf1dfddffd0f9c5bba771e7`. Later versions are measured against it.
Do not run it as a network: two safety faults were fixed after it (see `independent-checking.md`).

All figures are measured: shape `small` (100 validator processes in 4 committees, 1 million accounts),
workload `retail`, 10 s epochs, 250 ms rounds, loopback, no throttling, TLS and fsync on. The validators
and the load generator share one 32-core AMD EPYC virtual machine. Each cell lists three runs.

```sh
salvora cluster up --dir D --validators 100 --committees 4 --accounts 1000000 --epoch 10s
salvora bench --dir D --workload retail --rate R --duration 32s --seed K --json   # 44s at 5,000/s
```

| Offered rate | Reshuffles | Commit p99, s | Settle p50, s | Worst committee's settle p99, s | CPU per transfer per committee member, us |
|---|---|---|---|---|---|
| 5,000/s | 4 | 1.49, 1.55, 1.61 | 0.66, 0.66, 0.66 | 1.98, 2.06, 2.24 | 149, 142, 141 |
| 10,000/s | 4 | 2.75, 2.42, 2.24 | 1.01, 0.78, 0.80 | 3.72, 3.08, 3.02 | 108, 102, 102 |
| 14,000/s | 3-4 | 20.1, 4.38, 4.75 | 10.5, 2.49, 2.17 | 20.6, 5.76, 6.09 | 102, 85, 87 |

**The sustained rate is at least 5,000/s and below 10,000/s.** In all nine runs every transfer settled, the
audit equalled the supply, each balance equalled the replay, and all validators reported one assignment
for each epoch.

A fit of the first two rows gives about 10 cores of fixed cost and 63 us for each transfer and member
(extrapolated). A profile of a lightly loaded validator put 76% of its time in pairing checks.

## Faults on the same commit

| Run | Result |
|---|---|
| `scenarios/kill-tenth.toml` | 550,000 of 550,000 settled over 5 reshuffles; no violation |
| `scenarios/kill-all.toml` | 400,000 of 400,000 settled over 4 reshuffles; no promise violated, but payments resumed after 9.8 s against a limit of 5 s, on a busy machine |
| One of 16 validators down for 10 s, with 8 s epochs | Its trust was 2,352; all others had 10,000 |

## Later commits

[speed-gains.md](experiments/speed-gains.md) has the total gain, measured on an idle machine.

Commit `68b30ec` adds vectorized signature checks, batched pairings and paced handover. It was timed
alternately with the baseline, 33 s for each rate. The host was contended: the machine's processors waited
38-810 s in each run, against under 3 s in the table above. The two tables are therefore not comparable.

| Commit | Rate | Worst committee's settle p99, s | CPU per transfer per member, us |
|---|---|---|---|
| `baseline` | 8,000/s | 28.6, 29.6, 3.81 | 147, 138, 119 |
| `68b30ec` | 8,000/s | 1.39, 1.33, 1.29 | 104, 96, 101 |
| `baseline` | 14,000/s | unfinished after 70 s, 33.0, 43.4 | 117, 128 |
| `68b30ec` | 14,000/s | unfinished after 70 s, 6.02, 28.6 | 81, 116 |
