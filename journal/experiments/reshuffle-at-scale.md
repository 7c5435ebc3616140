# Reshuffles with 1,000 validators

## Problem

Payers should not notice a reshuffle. The targets: at 80% of the sustained rate, every 5 s window settles 95% of its
load, and p99 around a switch is within 1.25 times the steady p99. A validator with 750,000 accounts should idle within
100 MB. In the first runs, each switch saturated the machines for 10 s and raised p99 from 1.6 s to over 10 s.

**The stall is gone, but no run meets all the targets.** The best one settles 93% in its worst window, with a p99
ratio of 1.26. The median idle validator holds 112-121 MiB.

## Setup

All figures are measured, from one run each. Each shape ran on 20 virtual machines with 8 AMD EPYC virtual cores and
32 GiB: 50 validators per machine, or 0.16 cores each. A 21st machine ran `bench`. Round trips were about 3 ms, through
tunnels that use the same cores, and the machines' speeds vary by up to a factor of 2. Epochs are 30 s, rounds 500 ms,
the root has 400 seats, and the workload is `retail`.

```sh
# On each machine; HOST_INDEX is -1 for bench. Shape wide: --committees 40 --accounts 30000000.
salvora cluster up --dir net --validators 1000 --committees 10 --accounts 7500000 [--hardware mixed] \
  --hosts "$HOSTS" --host-index "$HOST_INDEX" --seed 7 --genesis-time "$GENESIS_TIME"
salvora bench --dir net --rate 3200 --duration 160s --seed "$RANDOM" --json
```

The load runs used a build that caches derived addresses on disk; from step 3 it also logged each root block.
`scenarios/reshuffle-at-scale.toml` states the load targets, but was not run itself.

## Results

Latencies are from the scheduled send to `settled`, in seconds. Every transfer settled, and all of `bench`'s checks passed.

| Shape | Hardware | Step | Rate/s | Switches | Worst committee p99 | Switch p99 | Other p99 | Worst 5 s window |
|---|---|---|---|---|---|---|---|---|
| deep | unlimited | 6 | 3,200 | 5 | 1.92 | 2.01 | 1.60 | 93% |
| deep | unlimited | 6 | 6,000 | 3 | 1.97 | 2.17 | 1.61 | 92% |
| deep | mixed | 5 | 1,000 | 5 | 2.53 | 2.37 | 2.46 | 85% |
| wide | unlimited | 4 | 2,400 | 6 | 2.58 | 2.62 | 2.25 | 75% |
| wide | unlimited | 4 | 4,000 | 5 | 3.88 | 3.39 | 3.19 | 64% |
| wide | mixed | 5 | 1,000 | 4 | 7.11 | 5.90 | 5.46 | 65% |

- The sustained rates were only bracketed, so no row is known to be at 80%. They are at least 6,000 for `deep`, at least
  1,000 for mixed `deep`, and 2,400-4,000 for `wide`. Mixed `wide` misses 3 s at the only rate tried.
- The low p99 ratios of the last four rows are no success: downloads and term changes raise their other p99 too. An
  undisturbed second has a p99 of about 1.6 s, and a missed root block adds 0.5 s, which is 10% of a window.
- The mixed runs start 60 s after `cluster up`. Before the first scores exist, the root stalled for up to 15 s,
  probably under weak leaders. Weak validators fall behind, and a mixed `wide` epoch lasted up to its 45 s deadline.

An unmodified build had `wide` ready in 86-91 s, including the derivation of 30 million keys on each machine.

| One machine's 50 validators, 750,000 accounts each | Minimum | Median | Maximum |
|---|---|---|---|
| Resident MiB without load but with reshuffles, four samples | 93-99 | 112-121 | 175-196 |
| Peak resident MiB at 3,200/s in `deep`, movers and audits included | 135 | 214 | 248 |
| The same in step 0, at 4,000/s | 212 | 332 | 366 |

One state takes 41 MB of heap, and 16 MiB of each process is the shared executable. Without load, a validator's files
averaged 33-68 MiB, depending on the time in the epoch, and `wide` used 35% of the cores. That extrapolates to 56 cores,
so neither shape was tried on one machine with 32.

## Steps

Worst committee's p99 at 4,000/s. Changes within a step were measured only together.

| Step | Change | deep | wide |
|---|---|---|---|
| 0 | None | 11.1 | 17.9 |
| 1 | Snapshot writes and downloads spread over half an epoch; GC percent follows the allocation rate | 12.3 | stopped, with 60,000 in flight |
| 2 | Presized and pooled chunk buffers; one batch for a root block's pairing checks | 4.9 | 5.6 |
| 3 | Snapshot writes reuse buffers; staggered vote samples; an epoch's first root leaders connect ahead | 3.2 | |
| 4 | An epoch's first root block keeps the interval; spread over two thirds of an epoch | | 3.9 |
| 5 | Slow validators rarely lead; run only with mixed hardware | | |
| 6 | Other work, including vectorized Ed25519 verification | 2.0 at 6,000/s | |

**Spreading alone gained nothing.** The guess was that the work only came at a bad time. Profiles showed that there was
too much of it: growing buffers allocated about ten times a snapshot's size, and garbage collection took over a third of
the CPU time in step 1. The lower GC percent made that worse. A second wrong guess was that a heap of pointer-free leaves
is cheap to mark; finding each leaf's span dominated the profile. The heap's headroom now covers 10 s of allocation
instead of 2 s.

**Pairing checks** on root blocks were 60% of the CPU time of `wide`, and 36% after batching. Forty signatures took
144-238 ms separately and 59-71 ms in a batch, on an overloaded machine.

**An epoch's first root block** came as soon as the closing block was final, and held no shard header. Delaying it exposed
a second fault: a member sent the first leader no header if the next three leaders' heartbeats arrived earlier.

**Leader weights** in proportion to capacity give machines of 0.15 cores about one run in ten (extrapolated), and a trace
showed root blocks that took 1-3 s to finalize. The one load run before step 5 is void: two `bench` processes overlapped
by mistake, so its replay check failed. The gain of that step is therefore not measured.

## Other faults

| Symptom | Cause | Fix |
|---|---|---|
| With mixed hardware, no root block in 2 minutes | At the start, all validators dial each root member. Slow members evicted handshakes beyond 512, and spent their CPU on the retries. | One more pending handshake per validator. Ready in 45-51 s with cached addresses. |
| 48 of one machine's 50 validators downloaded at once | Hosts and cohorts both alternated by index | Each host runs a range of indices |
| `cluster up` never finished on the `bench` machine | It waited for other machines' weak validators | It records their limits |

## Later work

[handover-cost.md](handover-cost.md) continues with stop-and-copy, faults during downloads, larger states and the `wan` profile.

[format-1-results.md](format-1-results.md#reshuffles) has the result. The scenarios' rates are 80% of 15,000/s for `deep`,
which missed 3 s by 0.16 s, and of 20,000/s for `wide`, which held. Neither sustained rate was searched further.
The p99 ratio now holds. The 95% per window does not: in `deep`, the lowest windows lie near switches, but windows between
switches also vary from 94% to 110%.

`handover-faults.toml` ran once on 24 machines at 5,000/s (47301d9). All 1,650,000 transfers settled and P1-P5 held, with a worst
committee's p99 of 8.1 s. The faults caused 100 resumed and 252 rerouted downloads, 2,986 invalid chunks and 107 late starts. One
machine's report failed because it had no late mover.

The comparison with stop-and-copy was repeated once at 4970955, scaled to 2 x 25 on one machine: 750,000 accounts each, 2,400/s and
20 s epochs. The live handover had a worst committee's p99 of 1.85 s, and its worst window settled 94.6%. Stop-and-copy had 10.7 s and 0%.
