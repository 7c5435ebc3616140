# Bounded state

Three inputs stopped payments at b4ee068. Batches to new addresses made 24 million accounts in 5 minutes at 2 units each, after
which epochs closed without ready movers. Three keys filled their slot's share of the replay table in 105 s. And epochs of
30 s cost an idle validator 52 GB of writes a day.

## The account price

The payer's shard decides every outcome (S8), but does not know whether a payee in another shard exists.

| Option | Result |
|---|---|
| A minimum payment of R | Simplest, and ends micro-payments |
| The destination keeps R of a first credit | A credit no longer arrives whole, and `committed` stops meaning paid |
| Charge every payment below R | A merchant's thousandth customer pays for an account that exists |
| **No debit leaves less than R; a payment below R to a payee that is new to the shard costs R** | Chosen |

The shard remembers foreign payees in a fourth table. The first draft also added the payees of payments of at least R. One deposit of R
could then be cycled through all 40 shards to add 40 records, so only a charged payee is added, and each record has cost R.
A merchant's payers pay at most R once for each shard. The table stays with the shard when slots move.

The block body lists the charged transfers, because a gateway has no state from which to derive them, and histories must sum to balances.

## The replay table

Admitting a fixed share of the free space in each block needs no state, but fails on paper: at 32,000/s the table is nearly full
after 130 s, and nothing expires before 180 s. So the header carries a token bucket. Pricing entries by their lifetime would admit more
honest transfers, but a sender who shortens validity over time reaches 1 + ln(196/76) = 1.95 times the bound, which is the same
worst case as a flat rate of twice the size.

The design suggested 16,000/s for a table of 4 million. An unthrottled committee already carries about 20,000/s, so the rate is
32,768/s, and the table's bound about 6.5 million entries (420 MB, computed).

## Rotation

The mover deadline closed an epoch whatever the movers held, and members that stayed counted as ready even if their own
download had never ended. Four such epochs emptied a committee. Now the next committee needs a quorum of holders: ready movers, and
stayers that recently voted. Requiring readiness reports from stayers too would let a committee's attackers stop all rotation by
withholding theirs, while still voting. A stalled shard is exempt, since rotation is its repair.

## Epochs and checkpoints

`ShortEpochDuration` is the unit of every deadline that was a multiple of the epoch. A development network sets it to its epoch, so
benchmarks are unchanged. The mover deadline counts from when the epoch became due: a repair that shortens a 30-minute epoch
in its tenth minute would otherwise find the deadline long past.

Checkpoints count bytes of blocks instead of seconds. A checkpoint every 5 minutes would write 6 GB a day for 750,000 idle accounts
(computed), and what a checkpoint bounds, the replay at a restart, is proportional to bytes.

## Root size

The size is now part of replicated state, and `math.Lgamma` is not the same on every architecture. Tails are therefore sums of
ratios, with the four exactly rounded operations only. Steps of 3 from 400 gave 616 seats for 4,000 validators, because sizes
that are 1 modulo 3 have the smallest quorum overlap; multiples of 12 give 600.
