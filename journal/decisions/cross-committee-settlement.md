# Cross-committee settlement

## Problem

With 40 shards, 39 of 40 payments have their payee in another committee. Such a payment must never be
half-applied, and a committee that is stalled must not hold up the others. Members crash and move, so
any message can be lost, repeated or late by several epochs.

## Options

Only the last option was built. The figures are counted from the protocols, not measured.

| Option | Finality rounds until irrevocable / credited | Replay state at the destination | If the destination stalls |
|---|---|---|---|
| Two-phase commit | 2 / 3 | One record per open payment | Funds stay locked; an abort races with the commit |
| One receipt per payment | 1 / 2 | A set of used receipts, which never expire | Receipts wait |
| Numbered stream, each batch proved against its own header | 1 / 2 | One cursor per source | Every unapplied header and its root proof must be kept |
| Numbered stream as a hash chain | 1 / 2 | One cursor and one digest per source | Batches wait in the source's state |

Two-phase commit exists so that either side can refuse. Here the payee's side has no reason to: a credit
creates its account, and no balance can overflow because the supply fits in 64 bits. So every check runs
at the payer's shard, and the block that debits also appends the credit (S8).

A receipt for one of 1,500 transfers needs an 11-hash path, 352 bytes for a credit of about 35 bytes, and
it rules out netting. A delivery needs one path of at most 6 hashes at 40 shards, whatever its size.

## Choice

Streams as hash chains. The header commits to each chain's latest digest, so any later header proves an
old batch, at 32 bytes for each batch in between. The root chain keeps only a few recent outbox roots per
shard, and a validator that joined from a snapshot can prove every pending batch without any history.

The destination stores the digest at its cursor and extends it. A repeated, reordered or renumbered batch
gives a different digest, so exactly-once delivery (S9) does not rest on the position field.

## Cases that shaped the details

- All chains start at the zero digest, so the first batch for shard 2 would also verify at shard 1. The
  destination checks that the path's index is its own.
- A batch that can never be applied would block its stream forever. A batch has at most 8,192 credits and
  a block takes 32,768. The hashes of later batches are part of the proof, so they need a bound too: a
  source stops at 4,096 unacknowledged batches.
- The root chain's backpressure lags by the pipeline depth and is a genesis parameter. The outbox has its
  own limit of 131,072 credits, which keeps a stream's snapshot chunk within one message.
- Pruning needs the destination's final cursor, which is root state. The block body repeats those cursors,
  so a final block replays without the root chain.

## Cost

`settled` takes a second finality round. A payment cannot be recalled: if the destination stalls after the
debit, the credit waits until that committee recovers or is rotated.
