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
