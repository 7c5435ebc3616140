# Draining a backlog

## Problem

An outage of 3 s cost a busy payer 10-40 s ([first diagnosis](../experiments/hot-committee.md)). A leader queued half a delay target of one payer's work,
0.67 s at rounds of 333 ms, and a client sends more only after a proof, 1-2 s later. So the queue ran empty while the client held a backlog.
Each refusal also shrank the client's window, which outlasted the leader that had refused.

## Changes

| Change | Reason | Gain by itself |
|---|---|---|
| The leader admits eight delay targets of work, from as many payers as one target serves. | A payer's backlog delays only that payer in a fair queue. | Not isolated from the next three rows |
| It decides on arrival, by the sender's own share, and verifies one block ahead. | It had refused what waited a second for verification. One sender's forgeries must cause no refusal for another. | |
| A member repeats an acknowledged forward after 32 rounds instead of 6. | Copies lengthen the queue. | |
| The client's window reopens at each new term. | A faulty leader's refusals closed it for its successor too. | |
| The client hedges overtaken batches without a rate limit only at a node that lags behind the others. | A fair queue overtakes all of a busy payer's batches, so each pause copied them all. | 31,586 sends instead of 44,086 for 30,000 transfers (model test) |

We meant to remove the client's window, and kept it. In a lasting overload it is the only bound on the copies that members must refuse.
Two alternatives were rejected on paper. A retry budget is the same controller under another name. A queue that is deep only while few payers
wait would refuse the busy payer right after each stall.

The shared window does not yield to the latency while one payer's flow has more in flight ([scale4-1](../bugs/bug-scale4-1-neighbors-yield-to-a-payer.md)).

The costs: a flooding payer's transfers wait longer before their refusal, and members forward a longer backlog to each new leader.
A load report then counted only verified transfers. [The work on floods](flood-fairness.md) made it count all.

## Results

Measured once each on virtual machines of 8 cores. `scenarios/drain-hot-payer.toml` has 4 committees of 25 on two machines, and outages of 3-4 s.

| Build | Worst committee's p99 | Other committees | Expired |
|---|---|---|---|
| 356a5ea | 38.1 s | 4.8-4.9 s | 18,368 |
| With the first four rows (61fcf07) | 10.7 s | 4.6-5.3 s | 0 |
| With the last row, [declined nominations](slow-leaders.md), and changes to terms and dissemination (0dcd52f) | 5.5 s | | 0 |

**The drain does not reach 90% of the peak in its first second.** In the last run, the hot committee committed 1,100-2,700/s in the 2 s in which
it resumed, and 6,900-8,300/s in the next 2 s. After the last outage it then stayed near its load of 4,400/s for 14 s, with few refusals. We did not isolate that cause.

| Other runs, shortly before 0e25de5 unless noted | Result |
|---|---|
| `drain-backlog` | Passed. An outage of 10 s gave a p99 of 11.3 s. |
| `payer-burst`, a new term opens the window fully (0dcd52f, two machines) | **38,936 expired; other payers 4.7 s.** Bursts of about 20,000 refusals/s recurred. |
| `payer-burst`, it opens to 32,768 (three machines) | None expired; **other payers 4.6 s**. Hardly any of them were refused in the first run, so they probably wait for saturated blocks. |
| [`flood-state --rate 32000`](flood-fairness.md) for 70 s, on one machine | **Honest p99 5.6 s**; none expired |
| `hot-payer-neighbors`, `hot-shard` (0dcd52f) | Passed, with 1.3 and 1.8 s |
| `shifting-hot-spot` (0dcd52f) | **A slot move added 3.36 s**, against a limit of 3 s. Not examined. |
