# Fixed cost and latency of the root

## Problem

Every validator pays for each root round, whatever the load, and every payment waits for two of them. With 1,000 validators,
strikes kept p99 above 3 s for up to 120 s, and slow leaders stalled the root ([sleeper-strike.md](../experiments/sleeper-strike.md),
[reshuffle-at-scale.md](../experiments/reshuffle-at-scale.md)).

**With 10 shards the root is now within about 110 ms of its network delay. Three targets are missed:** 8 cores of fixed cost at
500 ms rounds, a p99 of 3 s with 40 shards, and 95% of the load in every 5 s window.

## Setup

Unless labelled otherwise, figures are measured, from one run each: 480 validators on 6 virtual machines with 8 AMD EPYC
cores, a root of 400, 10 shards, `mixed`, `wan`, 250 ms rounds, 30 s epochs, 200,000 accounts and `retail` at 1,000/s. The
build logged each consensus step. About 67 members share 8 cores and check a block at the same instant, which inflates CPU
steps. Runs at different commits also include other work on shards and the client, so few gains are isolated.

## Roofline

In a profile of 30 idle validators at 59bbb00, pairing arithmetic dominated. The Go runtime's monitor thread took 16%, fsync
5% and socket writes 3%. Per round, with 10 busy shards (computed from measured unit costs):

| Work | Member | Follower | Each before, ms | Each now, ms |
|---|---|---|---|---|
| Root certificate check | 2 | 1 | 2.5 | 1.1 |
| Batch of 10 shard certificates | 1 | 0 | 10.3 | 3.0 |
| Check of a relayed proposal | 1 | 0 | 1.5 | 0.04 |
| BLS signature | 2 | 0 | 0.3 | 0.3 |
| fsync | 3, now 2.1 | 0 | 0.35 | 0.35 |
| Message | 5.3 | 1.3 | 0.16 | 0.16 |
| Total per member / follower | | | 19 / 2.7 | 7.4 / 1.3 |

A member also has one timer wakeup per round. So the root of `deep` needs 3.7 CPU seconds per round, 7.5 cores at 500 ms, before
any shard work. Three quarters of that is pairing checks.

From a proposal, finality takes seven one-way delays of about 50 ms; those that wait for a quorum take about 60 ms. That makes
about 390 ms (computed). Measured at 2a314b3, in ms since the proposal:

| Event | Hops | p50 | p99 |
|---|---|---|---|
| A quorum has the proposal | 2 | 133 | 250 |
| It has voted | | 156 | 285 |
| The leader has the notarization | 3 | 219 | 364 |
| A quorum has it | 4 | 308 | 512 |
| The leader has the finalization | 5 | 386 | 601 |
| The median member has it | 6 | 456 | 692 |
| The median follower has it | 7 | 499 | 759 |

Before that, a shard block took 194 ms to its certificate, and the header 181 ms to a root proposal. With the wait for the shard
block and forwarding, `committed` had a p50 of 1.07 s and a p99 of 1.70 s. A view takes about 220 ms, so shorter rounds gain nothing.

## Round interval against fixed cost

Idle, unthrottled, with a root of 192, which is the 40% of `deep`. Whole processes, over 30 s with one reshuffle of 10,000 accounts.

| Commit | Round | Cores | For 1,000 validators (extrapolated) |
|---|---|---|---|
| 59bbb00 | 500 ms | 9.8 | 20.3 |
| 365f6da | 500 ms | 6.2 | 12.9 |
| 365f6da | 250 ms | 9.6 | 20.1 |

About 6 of the 12.9 cores do not depend on the round. The difference between the commits includes the vectorized pairing.

## Changes

| Commit | Finding | Change | Result |
|---|---|---|---|
| b9e143e | The runtime's monitor thread polls every 20 us after each wakeup | Timer slack of 2 ms | 30 idle validators, CPU seconds in 12 s, three alternating runs: 5.8-6.0 at 59bbb00; 4.9-5.3 with 1 ms; 4.7-5.0 with 4 ms |
| 45e7ab7 | The CPU limiter suspended all sockets until a shard callback was paid for; a real machine preempts | The root loop gets half of an emulated CPU | A change to the emulation, not a gain. All `mixed` runs here include it. |
| 9b3d0a1 | Each leader had its own relay tree, so its first proposal waited for handshakes | Relay groups for the epoch, proposals at multiples of the round, earlier skipping of leaders | Settle p99 5.2 s before and 3.7 s after. Median finality did not change (514 and 516 ms). |
| eb02d97 | A pairing check for each relayed proposal | Ed25519 | Not timed alone |
| 2a314b3 | `home` leaders took 400-700 ms per view | Slow leaders resign | They led 2% of the blocks instead of 5% |
| b8803cd | `weak` members spent their time on votes that came too late | They follow without voting | Their delay to finality, p90 / p99: 11 / 47 s before; 0.6-0.7 / 1.0-1.4 s after, with one p99 of 44 s in four runs |
| fda961e | Checking the conflicting votes of 76 members took a leader 400 ms; a banned shard leader kept its term | Two proofs per block; a proof ends the term | See below |
| dafc9b1 | Each key holder checked 55 dealings at once, in 0.5 s | One at a time. Later, holders also began to deal in turn, after the switch. | Not timed |
| 4fc9ddf | The leader checked headers one by one | Four batches per round | No gain shown; see "Forty shards" |

## Faults

Every transfer settled in each run with a report. The undisturbed 10 s windows had a p99 of 2.2-3.5 s, mostly under 2.8 s.

| Fault | Commit | Worst 10 s window, p99 | Time until p99 is back within 3 s |
|---|---|---|---|
| 20% equivocate and forge | 2a314b3 | 16.9 s | 18 s |
| | dafc9b1 | 4.2 s | 4 s |
| 20% silent | 2a314b3 | 9.0 s | 9 s |
| | dafc9b1 | 8.4 s | 10 s |
| | 999a5b3 | No report: stopped during the final audit | |
| 10% killed | 2a314b3 | 6.3 s | 11 s |
| | 365f6da | 6.7 s | 9 s |

Silent root leaders cost little: each is skipped in about 150 ms. The tail came from silent shard leaders, whose replacement took
4.1-4.5 s, and from the client, which left a silent node only after the stall. At 999a5b3 replacement took 3.1 s, and the peak
of transfers in flight, sampled every 5 s, fell from 4,351 to 2,728, against a steady 1,900.

The worst 5 s window settled 83-90% of its load in the runs without faults. Settlements arrive one root block at a time, so one
round of 250 ms is already 5% of a window.

## Forty shards

| Commit | Round | Proposal to follower, p50 / p99 | Settle p99 |
|---|---|---|---|
| 2a314b3 | 250 ms | 650 / 1,317 ms | 5.2 s |
| 365f6da | 350 ms | 635 / 1,608 ms | 6.5 s |
| 4fc9ddf | 350 ms | 668 / 2,253 ms | No report; a shorter run |

A slow view collects more headers, up to 320, and the larger block slows the next view. Under 50 Mbit/s leaders this lasted for
30 s. It was worst in epoch 2, whose relays and first leaders are drawn from one epoch of scores. Two remedies were simulated with
`salvora-lab simulate-scale --committees 40 --hardware mixed --round 300ms`, and neither was kept:

| Variant | Settle p99 for seeds 1 / 2 / 3, s |
|---|---|
| None | 6.6 / 2.5 / 6.5 |
| The retry waits for the estimated upload | 10.2 / 2.5 / 5.5 |
| That, and one shard block per root block while the root lags | 4.8 / 2.8 / 6.6 |

The early retry is probably what gets around a slow relay. Not tried: checking only each shard's last certificate in a block, and
encoding headers as differences from their parents. [root-views.md](root-views.md) continues from here.

## What failed or was rejected

- **Resigning below half of the certificates** made `rack` leaders on a busy host resign, which also suspends them. The bound is a third.
- **Skipping leaders that are missing from certificates** was rejected on paper: collectors could then remove honest successors.
- **A resigned leader that stops proposing** made 6 of 500 simulated partitions heal too slowly, until it repeated its resignation.
- **The first rule for silent shard leaders** required all their blocks to be final. Under load one is always in flight, so it did not fire.
- **Sending each certificate with the next proposal** would save about a third of a member's cost, but delays finality by up to
  two rounds (computed). It was not built.
- **Finalize votes without checking the notarization** let a faulty leader make members vote in a view that they can then never leave.
- **Checking only the last proof of a catch-up** would store unverified proofs that clients later receive. They are batched instead.

A leader that votes but never proposes still costs a full timeout, and one that omits headers keeps its four views.
