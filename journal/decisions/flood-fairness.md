# Fairness before the leader's queue

The leader's queue was fair among payers, but two floods still delayed honest payers of the same slot. With 300 batches of 256 new
payees each second, their p99 rose from 0.5 s to 18 s within 4 minutes, and 15 transfers expired.

All figures are measured, with the cluster, the flood and the honest load together on 8 cores. They give the worst committee's p99 of
the honest load, 500 transfers/s from the flood's slot and shard. The flood has 169 payers and a validity of 119 s.

```sh
salvora cluster up --dir net --validators 14 --committees 2 --accounts 1500000 --fee 1 --account-price 1000
salvora-lab flood-state --dir net --accounts --rate 300 &
salvora bench --dir net --trace honest.csv --skip-replay
```

## Large batches

| Stage | Fault | Replacement |
|---|---|---|
| Table of open transfers | One share for each requester. A peer's or proxy's batches filled it for all clients behind it. | A share for each size class of a requester |
| Routes | FIFO, and a refusal resets the window to two batches | A fair queue by requester and payer |
| Verification | Shared by transfer count, although a batch costs 256 account lookups | Shared by payments, among size classes |
| `FairQueue` | Virtual time jumped to the next finishing item. A light item waited for all batches that finished in that round, up to 43,000 payments. | Virtual time advances only by the weight served |

Shares of the table for each payer were rejected without a trial: payers are unverified there, so one client could claim any number.

Three alternating runs of 50 s on an otherwise idle machine follow. `--rate 2000` builds the backlog of 5 minutes at 300/s in that
time. The four changes were found by reading the code and measured only together, so **none has an isolated gain**. No honest transfer expired.

| Flood | Before (55351d1) | After (7944cc3) | Cost after, in units |
|---|---|---|---|
| `--accounts --rate 2000 --addresses 0` | 5.1, 6.3, 7.7 s | 2.0, 1.8, 1.9 s | 132 million |
| `--accounts --rate 2000 --addresses 16` | 10.1, 14.3, 11.3 s | 2.4, 2.3, 2.7 s | 131-132 million |
| `--rate 10000` | 1.2, 0.7, 0.7 s | 0.9, 0.7, 0.6 s | 0.42 million |
| `--rate 32000` | 24.1, 22.4, 25.0 s | **19.1, 18.7, 6.2 s** | 0.72-0.73 million |

One run of 5 minutes with `--accounts --rate 300`, on a machine under other load, gave 1.6 s and no expiry. The flood cost 146 million
units. Its payers can afford 507 batches, which create 129,000 accounts; later batches execute as rejections and pay only the fee.

## Single transfers above the leader's capacity

With `--rate 32000` and the validators on two cores, the leader had about 1,000 verified transfers and up to 18,000 unverified ones.
So the fair queue was nearly empty, and the real queue was each sender's FIFO in front of it. A transfer that timed out there was refused as
`overloaded`, which made members refuse every payer. Each sender's share is now fair among its payers, and a transfer that timed out behind
its own payer is refused as over that payer's share (61fda8a). With the validators on three cores for 40 s, the honest p99 was then 3.1 s.
That run has no baseline on the same cores.

**The 5-minute run still misses: 10.9 s**, with a p50 of 1.2 s and no expiry, on a machine under other load. The generator reached
21,500/s, of which 5.4 million committed, for 5.4 million units. Every 10 s window had a p99 of at most 2.2 s for the first 100 s.
The two worst spikes were stalls of 10 s and 5 s in which no honest transfer settled; one preceded a reshuffle that came 11 s late. Their cause
is not isolated. Copying a replay table of millions of entries in every 30 s epoch is a guess.

A run of 110 s with the validators on four cores gave 3.5 s, with almost no refusal of an honest transfer. It showed two more suspects. The shard
went through 13 terms in 4 epochs. The unverified transfers also reached 114,000, where a sender's quota is full and the leader drops a whole
`Forward`, honest transfers included. Refusing a payer's surplus on arrival is the next thing to try.

## One payer above the committee's capacity

`payer-burst` and `flooding-payer` missed their limit of 3 s for the other payers. We logged each step of one transfer in 61, on real processes.
All figures are measured, once each.

| Where the other payers waited (2091e0e) | Cause | Replacement |
|---|---|---|
| In the leader's queue: a median of 0.3 s in `payer-burst`, and 1-2 s in `flooding-payer` | Senders took turns by whole `Forward`, and the flood's verified transfers stopped further verification. | **A.** Senders take turns by payment. A second block is verified for senders that have a payer with few verified transfers. |
| From block to proof: 1.35 s instead of 0.73 s | One payer's backlog raised the block size until the quorum saturated. | **B.** Beside other payers, a payer takes no more of a block than remains free. |
| From a member's proof to the client: a p95 of up to 2.6 s | The client sent all payers to the same members. The late ones were `desktop` machines, probably out of CPU time. | **C.** A busy payer gets its own flow at once, and leaves up to a third of the members to the others. |
| The same, after C | The flood's transfers at timely members outweighed the fixed penalty for a lagging one. | **D.** The penalty grows with the load of the other flows. |
| Refusals as `overloaded` | Each sender of the flood lowered every sender's limit of payers. | **E.** A sender may use what the others leave. Its equal share remains a floor, so forgeries cannot take it. |

The table gives the other payers' p99. "One machine" has 32 cores, and other load except in the last row. Virtual machines have 8 cores.

| Build | `payer-burst`, one machine | `payer-burst`, virtual machines | `flooding-payer`, six virtual machines |
|---|---|---|---|
| 2091e0e | 4.2 s | | 39.3 s |
| A, first version (9b3f226) | 4.8 s | | |
| A, B | 3.5 s | | 6.7 s |
| A, C | 4.0 s | 6.9 s (three) | |
| A, B, C | | 4.4 s (three) | |
| A-E | Passed; 1.7 s in the logged sample | **3.8 s** (six) | **3.4 s** |

We expected the deeper queue to be the main cause, but A gained nothing by itself in `payer-burst`. Its first version preferred only a payer with nothing
unverified at its sender. An ordinary hot payer lost that status after a term change, and then waited 3-7 s. D and E have no isolated gain.
The 39.3 s include a backlog from before the flood. At the step to 5,000 transfers/s, five successive leaders with 0.12 cores stalled one committee for about 18 s.
That fault remains, and depends on which leaders are drawn.

B costs the busy payer: the p99 of the burst with its own transfers rose from 15.8 to 22.4 s on three machines, against a validity of 30 s.
B also raised the p99 after the last outage of `drain-hot-payer` from 4.8 to 7.7 s. So it is off after a stall longer than the leader timeout,
for three times the stall's duration (L6). A faulty leader can use this to give a flood full blocks for a few seconds. Of the runs above, only the
last two of `payer-burst` have this exemption.

| Other runs, at dba293d unless noted | Result |
|---|---|
| `drain-hot-payer`, six virtual machines | Passed: 5.95 s, against a limit of 6 s |
| `drain-hot-payer`, one machine | **22.7 s.** Three `home` machines led the hot committee before any capacity was measured. B applied to them too, and may have lengthened their backlog. |
| `drain-hot-payer`, three virtual machines, A and C without and with B | **10.1 and 10.3 s.** The worst window preceded the first fault. |
| `flood-state --rate 32000` for 70 s beside `bench --rate 1000`, on 8 cores | 1.1 s both before and after A-E, at 25,000 committed/s. So this did not reproduce the earlier 5.6 s. Under other load, 2.7 s without the exemption. About 290 transfers expired in each run; the two recorded histories show refusals for an unpaid fee. |
| `flooding-payer`, one machine at a load average of 176 | **46 s.** The machine was overloaded, and the other committee was slow too. |
| `slow-hot-committee`, one machine at a load average of 383 | Missed its time limits, and **a leader queued 30,125 payments, against a limit of 16,384**. |

`queued_payments` counts unverified transfers again. A leader admits eight delay targets of work, so the last scenario probably exceeds its limit on idle machines too.

In the remaining miss of `payer-burst`, a block took 1.0-1.4 s to its proof, and a proof up to 1.9 s (p95) to the client. `flooding-payer` had a p95 of
at most 2.0 s for the flood's first 40 s, and up to 3.5 s after a failed term. Certificate latency does not show a member whose API lacks CPU time, so B cannot react to that.
