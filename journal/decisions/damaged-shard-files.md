# Intact records of damaged shard files

## Problem

Recovery assumed that a peer has a whole copy of any damaged file. That is false for a shard's last holders. All three cases failed in
seeded tests, and on four real validators with 20,000 accounts, of which each had the damage (measured, one run each):

| Damage | Cause of the loss | Before | After |
|---|---|---|---|
| One bit in an old block record | The segment was truncated there, with every later block | Stalled for the 40 s of the run | Ready in 3 s |
| One bit in each snapshot's trailer | The file was quarantined, and never read again | The same | Ready in 3 s |
| A different chunk on each validator | Each quarantined its snapshot, although their union was complete | The same | Ready in 3 s |

The offline export lost the same data.

## Options

| Option | Result |
|---|---|
| Checksums that include a record's offset, or a second copy of the offset table | Changes the file format, and does not help the third case |
| The log skips a damaged record and indexes the later ones | Unsafe. After a damaged length, the search can stop inside a block's body, where a faulty leader chooses 64 KiB of imported records. A forged record there could stop every start, or replace a body. |
| Keep the quarantine, and treat its contents like data from a peer | Chosen |

A salvaged block is stored only when a header from the root chain proves it final. A salvaged chunk is verified against the root's
checkpoint, so the manifest may be damaged too. A download starts with the intact chunks of its own quarantined file.

## What failed

Serving the intact chunks was not enough. With two holders, a learner asked each for exactly its damaged chunk, in every retry, for 20 s.
After 12 refusals without a new chunk, a download now requests in random order.

## Cost and limits

- Each start reads the quarantined log segments, of about 4 MiB each, until they are pruned. A torn write leaves one.
- A snapshot with a damaged offset table is scanned once on the shard loop, and again by each load.
- A read error of a block in a running validator is retried only at the next start.
- A record that is damaged on every holder is lost. Nothing tries single-bit corrections.
- Formats 1 to 3 are read as before, and archive segments are not salvaged.
