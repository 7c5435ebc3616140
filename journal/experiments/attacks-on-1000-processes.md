# Attacks on 1,000 processes

## Problem

Both attack scenarios miss their latency limits, and `slow-service-fifth` also fails `attackers_lose_work`. No product change came of this analysis.

Measured at e60a89eb: 10 x 100, 15,000/s for 300 s, no AVX-512, hosts 30-50% idle, one run each. No transfer expired, and the history check passed.

| | `cheating-fifth` | `slow-service-fifth` |
|---|---|---|
| p50; worst committee's p99 (limit), s | 1.49; **6.4** (3) | 2.03; **9.1** (3.5) |
| The other nine committees' p99, s | 5.0-6.4 | 5.4-6.4 |
| Median root timeout at a failed run, s | 1.16 | 1.03 |
| Attackers' root runs that were ended | 26 | 29 |
| Honest root runs that omission reports shortened | 18 | 16 |
| Seconds in which under 5% of the rate settled | 23 | 27 |
| Attackers' terms that a takeover ended; their median and 90th percentile, s | 50; 1.6, 4.2 | 51; 4.8, 9.4 |
| Seconds with a p99 above 3 s; those that overlap no failed root run | 148; 64 | 228; 92 |
| The same above 6 s | 35; 3 | 61; 7 |

The logs were aligned with the load by the root's stalls, to about 1 s.

## Causes

The first guess was the root alone, because all committees are about equally slow. That does not follow: a tenth of each committee's payments
go to any one shard, so a stalled payee shard also delays them all. Both roles contribute, and most peaks above 6 s overlap a failed root run.

- **The root timeout is twice its minimum.** It is three times the slowest view of a typical run, which takes about 350 ms with 400 members. A silent leader
  costs one timeout and a nullification. A header counts as omitted after three quarters of a timeout. Simulations with a root of 100 have a timeout of about 0.53 s, and so understate both costs.
- **Faulty leaders come in streaks.** Attackers start as 175 of about 660 candidates, or 27%, because slow honest machines are passed over and slow attackers fake their capacity.
- **The 9.1 s are those of the hottest payer's committee.** Twice, an epoch's first term there went to an attacker on a `home` machine. One took up to 2.1 s to build a block.
  It was replaced after 4.6 s, by another such attacker, and that second's p99 was 13.8 s. The other lasted 4.4 s, for a p99 of 9.4 s.
- **Late pushes take seconds to end a term.** Members need a final block of the term and the destinations' final headers to see them. That is the commonest cause of votes in `slow-service-fifth`.

## Attribution (simulated)

    salvora-lab simulate-scale --validators 100 --committees 4 --hardware mixed --round 250ms --epoch 40s --warm-up 42s \
        --duration 80s --rate 200 --drain-timeout 20s --attackers 0.2 --behaviors LIST --seed N

Behaviors were removed by role and not one at a time, because the draw of leaders moves the result by more than most single behaviors could. Every list keeps the
false capacities and the withheld or late votes. Figures are the worst committee's p99 in seconds, by seed from 1.

| Behaviors | `wan` | With `--added-round-trip 100ms`, which gives the measured p50 |
|---|---|---|
| None | 1.05 | 1.63 |
| `cheating-fifth` | 6.29, 4.82, 3.74, 2.94, 3.65, 3.50 | 10.34, 4.74, 7.50, 4.57, 5.34, 7.26 |
| Without those of root leaders and monitors | 5.81, 2.82, 2.83, 3.18, 2.99, 6.00 | |
| Without those of shard leaders | 3.13, 3.31, 3.24 | 5.25, 4.64, 6.47, 8.94, 4.46, 8.04 |
| `slow-service-fifth` | 3.04, 2.46, 2.48 | |
| Without those of root leaders and monitors | 2.50, 2.49, 2.48 | |
| Without those of shard leaders | 2.29, 1.92, 1.76 | |

Either half of `cheating-fifth` alone exceeds 3 s in at least half of the seeds. At 200/s the simulation does not reproduce `slow-service-fifth`, whose peaks on real processes involve overloaded leaders.

## The least delay with these timeouts (computed)

[A model](attacks-on-1000-processes-model.py) has a constant latency of 1.3 s, independent draws of leaders, and a fixed outage for each faulty one. It omits backlogs, reshuffles,
false reports and nullifications, so it is optimistic. Figures are the worst committee's p99 in seconds over 40 draws of 300 s: the median, and the 10th to 90th percentile.

| Cost of a faulty root leader; shard leader, s | 20% of the leaders are faulty | 27% | Draws within 3 s at 27% |
|---|---|---|---|
| 1.16; 1.6, as measured | 4.2 (3.7-6.2) | **5.6 (4.7-6.9)** | 0 of 40 |
| 1.16; 0 | 3.0 (2.4-3.6) | 3.5 (2.8-4.6) | 7 |
| 0; 1.6 | 4.2 (3.4-5.4) | 5.4 (4.2-7.0) | 0 |
| 1.16; 1.0, for leaders that only stay silent | 3.4 (3.0-4.2) | 4.1 (3.5-5.6) | 0 |
| 0.75; 0.75 | 2.6 (2.3-3.2) | 3.1 (2.7-3.8) | 17 |
| 0.5; 0.5 | 2.0 (1.8-2.3) | 2.3 (2.1-2.7) | 40 |

The measured 6.4 s is within the range that the timeouts and the draw explain. The worst shard has a streak of two or three faulty leaders in almost every run.

## Rejected: a shorter age for omitted headers

A censoring leader keeps its run until a header has that age. The simulations have the added round trip, so the timeout is above its minimum.

| Worst committee's p99, s | Three quarters of the timeout (kept) | Three eighths |
|---|---|---|
| Only the root behaviors of `cheating-fifth` | 5.25, 4.64, 6.47, 8.94, 4.46, 8.04 | 5.18, 3.38, 6.11, 7.55, 3.92, 7.53 |
| All its behaviors | 10.34, 4.74, 7.50, 4.57, 5.34, 7.26 | 11.87, 4.79, 7.25, 4.46, 5.64, 7.28 |
| No attacker, 1,500/s for 32 s, `--cpu-factor 2.5` | 2.51, 5.39, 4.28 | 2.45, 4.67, 2.78; reports ended one honest run |
| No attacker, the same load, `--round-trip 200ms --loss 1` instead | 2.14, 2.47, 2.97 | 3.04, 2.13, 2.28 |

The last three rows kept at least 375 ms ([patch](attacks-on-1000-processes-header-age.patch)); the first did not. The first row gains 0.7 s on average and in every seed, but the full attack gains nothing.
The present age already caused reports without attackers on 1,000 processes, at 120,000/s and on `deep` at 30,000/s. The kill cases were therefore not run.
A timeout of two views was [rejected earlier](root-hops.md#leaders-that-stop).

## Why the attackers led more terms

The report counts 75 terms against 44. The logs show these starts of terms during the load:

| Class | Attackers | Their terms | Per attacker | Per honest validator |
|---|---|---|---|---|
| `rack` | 35 | 13 | 0.37 | 0.40 |
| `desktop` | 82 | 35 | 0.43 | 0.36 |
| `home` | 58 | 21 | 0.36 | 0 |

So 21 of the 25 additional terms went to `home` machines that faked their capacity. A failed term can only prevent a later one, and 61 of the 65 attackers that led did so once.
The filter for failed terms acts: after 52 failed terms, 125 of these 175 attackers were still candidates. But no rule that reads a leader's record can pass this check
in 300 s, in which a candidate has 0.4 turns. The check and its scenario are unchanged, and still fail.

Evidence lasts 8 epochs. With epochs of 40 s a record therefore lapses after 320 s, and turns are 750 s apart on average, so a longer run with these epochs should fail too (computed).

## What stands in the way

- **3 s needs about 0.5 s for each faulty leader, in both roles.** That is less than two root views, and less than a shard's limit for one transfer. Shorter timeouts would need
  shorter views, or a design in which a payment does not wait for one leader.
- **Fewer terms for attackers need a capacity that cannot be faked,** and a record that outlasts several turns.
- Not examined: members' votes against an overloaded leader were spread over 2-4 s in the three terms that were read, and a collector counts each for only 1.5 s.
