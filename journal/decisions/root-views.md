# Root views with 40 shards

## Problem

With 1,000 `mixed` validators under `wan`, 40 x 25 needed 350 ms rounds. Settle latency had a p50 of 2.1-2.2 s at any rate, and
the worst committee's p99 was 3.0 s. At 250 ms, [a slow view collected more headers](root-fixed-cost.md#forty-shards), which slowed the next.

**40 shards now run at 250 ms, and settle about 0.4 s sooner. That is simulated.** [Real runs](#on-an-idle-machine) confirm
250 ms rounds and a gain with 20 shards; with 40, both builds were overloaded.

## Method

`simulate-scale` had no CPU time, and was 0.5-0.7 s too optimistic. It now charges fixed costs for messages, BLS operations and
probes. Without the probes' cost, and with clocks that hid a member's own slowness, the old code had a p50 of 2.8-4.7 s in epoch 4.
With both, and the load in epoch 5, it agrees with the real runs at 16,000 and 20,000/s:

| Old code, 40 x 25, 350 ms | Commit p99, s | Settle p50, s | Settle p99, s | Worst 5 s window |
|---|---|---|---|---|
| Simulated | 1.61 | 2.13 | 2.72 | 88% |
| Measured | 1.62-1.74 | 2.11-2.19 | 2.98 (worst committee) | 91% |

Other figures are simulated, one run each, with `--hardware mixed --epoch 30s --rate 600 --duration 32s`, which spans one switch.
A trial build logged each root block, and charged 6 ms per shard vote for execution. Shard blocks are tiny, so certification
under load is not covered. Each build gives another trace, so differences below about 0.1 s are within the noise.

## Changes

A root quorum needs nearly all `rack` and `desktop` members, or some with 0.15 cores. Unit times here are computed.

| Finding | Change |
|---|---|
| A late block held 100-470 headers, each with a certificate | A child's certificate implies its ancestors' in the same term |
| A 0.15-core member checks 50 certificates in 80 ms, before its vote | It checks after the vote, and accepts the notarization only then |
| A 50 Mbit/s leader uploads 16 copies in 40-100 ms | It sends two, to the nearest relays |
| Views of 265 ms pushed all later proposals off the rounds for which shards time their headers | Within a run, the leader proposes once over a third have voted for the parent |
| The nearest relay is sometimes a slow machine | A relay delays its probe reply by three times its vote time |
| Up to 40 readiness certificates arrived in one block | Shards take turns within a run |
| The client polled two random nodes for the heads | One poll goes to the last winner. Not simulated or timed |

Steps at 40 x 25. The first three rows have the earlier, pessimistic model, and compare only with each other.

| Build | Round, ms | Seed | To notarization, p50 / p97, ms | Commit p99, s | Settle p50 / p99, s | Worst 5 s window |
|---|---|---|---|---|---|---|
| Old | 350 | 1 | 521 / 1,370 | 7.29 | 4.66 / 9.05 | 2% |
| Implied certificates, later check | 250 | 1 | 267 / 729 | 3.30 | 2.18 / 4.53 | 62% |
| And hubs | 250 | 1 | 266 / 378 | 2.46 | 2.07 / 3.96 | 79% |
| Old | 350 | 1 | 277 / 399 | 1.61 | 2.13 / 2.72 | 88% |
| All, with a reply delay of twice the vote time | 250 | 1 | 188 / 219 | 1.38 | 1.70 / 2.32 | 85% |
| The same | 250 | 2 | 196 / 247 | 1.39 | 1.77 / 2.28 | 95% |
| All, with the reply delay scaled to 10 headers | 250 | 2 | 213 / 248 | 1.46 | 1.85 / 2.44 | 92% |
| The same | 200 | 2 | 203 / 256 | 1.34 | 1.79 / 2.26 | 96% |
| **All, as committed** | 250 | 2 | 192 / 216 | 1.38 | 1.76 / 2.29 | 93% |

A member checks 47 signatures per round instead of 57. Per second, the shorter round makes that 187 instead of 164.

10 x 100 gains little: settle p50 / p99 went from 1.70 / 2.22 s to 1.65 / 2.15 s.

With 10% killed, on the build with the scaled delay, transfers sent 6 s later had a p99 within 3 s again, and it stayed at
2.6-3.0 s until the next epoch. That counts only clients on surviving validators. Shard leaders are replaced no sooner than before.

## Real runs

The host had up to 44% steal time and a saturated disk, so neither run shows a gain or a loss. Old and new builds ran at once.

- At 20 x 7 and 2,000/s, neither build finished any of three loads.
- At 2 x 8 and 1,000/s, settle p50 was 2.7 and 2.5 s for the old build, and 3.2 and 2.6 s for the new one. Both roots fell below one
  block per second in the same three periods, and neither finished the third load.

### On an idle machine

`64c9111` and `7d9afaf` ran alternately three times on 32 AMD EPYC (Zen 3) cores without AVX-512 IFMA, where certificate checks
take about three times as long as with it. Other changes lie between the commits, so the gain is not that of the root views alone.

```sh
salvora cluster up --dir D --validators 320 --committees 40 --root-size 100 --accounts 40000 --epoch 10s \
  --hardware mixed --network wan --round 250ms
salvora bench --dir D --rate 2000 --duration 33s --drain-timeout 15s --seed 1 --json   # from epoch 5
```

| 40 x 8 | `64c9111` | `7d9afaf` |
|---|---|---|
| Root blocks per second, of 4 scheduled | 1.0, 1.2, 0.9 | 2.0, 2.0, 2.0 |
| Commit p99, s | 17.6, 15.1, 19.2 | 7.1, 8.5, 4.9 |
| Settle p50, s | 8.6, 8.6, 10.3 | 5.3, 4.7, 4.4 |
| Worst committee's settle p99, s | 30 or more, 22.3, 30 or more | 10.6, 12.0, 7.8 |
| Expired or unresolved, of 66,000 | 36, 0, 970 | 0, 0, 0 |

**Both commits are overloaded here.** The machine was 70-75% busy, and samples of its run queue held 61-264 threads. The runs do not separate
that contention from the emulated CPU limits. The first old run had reached only epoch 3 when its load began.

A smaller network left the machine 72% idle: `--validators 140 --committees 20 --root-size 40 --accounts 20000 --epoch 8s`, with
1,000/s for 25 s and 3 or 4 reshuffles. Every transfer settled, and all checks passed.

| 20 x 7 | `64c9111` | `7d9afaf` |
|---|---|---|
| Root blocks per second, from two status samples | 2.6, 2.5, 2.7 | 3.9, 4.1, 3.9 |
| Commit p99, s | 4.11, 3.43, 3.21 | 1.58, 1.70, 2.09 |
| Settle p50, s | 2.99, 2.68, 2.44 | 1.84, 1.74, 1.83 |
| Settle p99, s | 6.03, 4.90, 4.47 | 2.69, 2.70, 3.31 |
| Worst committee's settle p99, s | 7.25, 7.08, 5.08 | 3.66, 3.43, 4.20 |
| Worst 5 s window | 73%, 89%, 92% | 91%, 90%, 81% |

The new root keeps its 250 ms rounds, and the old one does not. The worst committee of 7 still exceeds 3 s.

## What failed or was rejected

- **Building the state before omitting certificates.** Signers count as activity, so each leader's state differed from the
  members'. That showed only in closing blocks, as up to ten nullified runs in a row. The fault simulator found it in 2 of 40 seeds.
- **Distant `desktop` leaders resigned.** Quorums now form by distance, and checking 40 certificates exceeded the bound for a slow
  machine. That time is now scaled to 10 headers. Using the scaled time for probe replies too was a mistake; see the table.
- **A later deadline for credit blocks**, by half of the margin, changed nothing: 1.85 / 2.44 s with and without.
- **Credits from notarized root blocks** were rejected on paper. A root leader that has its notarized block skipped could, with one
  shard leader, end the terms of all shards, as with [early credits](early-credits.md).
- **Checks by only a third of the root** would save CPU time, but a third could then forge a header instead of two thirds.
- **Not built:** headers as differences, final blocks sent straight to shard leaders (about 45 ms, once), and a strong collector
  other than the leader, which would bypass the cap on fast leaders.

## Limits

- An epoch switch still loses one round, because the next committee starts from a final closing block. That is 5% of a 5 s window, and sets the p99.
- A faulty relay can make all four relays of each group forward a proposal, so members receive four copies.
- A member that is behind skips a block's signatures only once it has the finalization, no longer at the notarization.
