# Gateway: verifiable feeds without a seat

## Problem

Credits cross shards netted by payee, so the payee's committee never learns a payer or a reference. Those are only
in the payer's shard, in blocks that validators prune after one or two epochs. A merchant needs someone to read all
shards in time, and should not have to trust that reader.

## Choices

Only the chosen options were built, except where there are measurements.

**Source of blocks.** The peer transport admits only registered validators, and opening it would expose the
consensus loops to anyone. The gateway is a light client of the public API instead, and executes nothing. It has no
balances, so it forwards the ledger API; the price is that its users share one client's limits at each validator.

**Proof of an event.** The outcome tree was the obvious choice, but an outcome includes its destination mask, which
depends on the slot table at that block. A gateway that missed blocks does not know that table. The payload tree needs
only the block, but all results were in one leaf with the deliveries, up to 1.3 MB. Each leaf of 8 transfers now
covers their results too. A proof therefore carries 7 unrelated transfers.

**Cursor.** A sequence number of the gateway is shorter and gives one total order. But it is lost with the gateway's
disk, and a client cannot check it: a gateway could send one valid event twice. One offset per shard works at any
gateway, makes a repeat detectable without remembering ids, and locates a gap exactly. Slot moves need no code,
because every read covers all shards. Omission stays undetectable; that would need a per-account commitment in each block.

**Index.** Keys that start with the account make a read one seek, but every flush overlaps the whole index, and
retention must delete each key. Keys start with the shard and a segment of 8,192 blocks instead. A read costs one
seek per shard and segment: about 1,700 for 40 shards and a day (calculated, not measured).

## Measurements

The run in [format-1-results.md](../experiments/format-1-results.md#gateway) offered 39.6 million transfers. The store grew
to 9.0 GB and wrote 55 GB. CPU at 60,000/s was flat at 1.8-2.1 cores from the second minute on. The run did not fill an index
segment, which takes 34 minutes, so compaction will cost somewhat more than it did here. `salvora watch` verified the
hot payee's 899,947 events, and their sum equaled the change of its verified balance.

### A pause of 25 s caused a gap

At 120,000/s, the gateway was stopped with SIGSTOP for 25 s. I expected it to recover, as the epoch parameter was 60 s.
Its lag rose to 50 s instead, and one shard of 12 lost blocks, which the gateway logged. Each follower downloaded its
backlog and wrote all of it before asking again; that took about 25 s, in which validators pruned the next blocks.

Downloads now run ahead of the store through a queue of up to 1 GiB of payloads.
`TestFeedGapDownloadsContinueWhileTheStoreIsBlocked` covers it. The run was not repeated.

### Value separation

That run wrote six times what it kept, and I blamed compaction for rewriting transfers along with the index. Pebble's
value separation moves them to blob files. Measured on a busy shared machine, alternating, with 6 million transfers:
`GOMAXPROCS=3 go test ./internal/paymentstore -run '^$' -bench Append -benchtime 400x`.

| | Transfers/s | CPU seconds | Bytes written per transfer |
|---|---|---|---|
| Values in tables (18b7101) | 134,000 / 95,000 / 130,000 | 102 / 115 / 104 | 846 / 864 / 853 |
| Values in blob files | 157,000 / 159,000 / 187,000 | 92 / 94 / 92 | 720 / 724 / 720 |

At that size it saves 16% of the writes and about 10% of the CPU time, less than I expected, for 2% more disk space.
With 2.25 million transfers [on an idle machine](../experiments/speed-gains.md#single-commits), it was no faster and wrote 11% more.

It is off now. Pebble calls the option experimental, and only its debugging interface names the blob files, which a repair needs.
Same benchmark, 3 cores of a shared machine with AVX-512, alternating within each pair of rows:

| | Thousand transfers/s | CPU seconds | Bytes written per transfer |
|---|---|---|---|
| Blob files | 118 / 176 / 168 | 98 / 79 / 91 | 905 / 873 / 870 |
| Tables, Pebble's defaults | 78 / 124 / 126 | 103 / 97 / 102 | 1,121 / 1,083 / 1,040 |
| Blob files | 156 / 161 / 162 | 84 / 89 / 84 | 910 / 887 / 895 |
| Tables, level 0 twice as deep, base level of 512 MiB (chosen) | 102 / 203 / 171 | 82 / 86 / 84 | 905 / 794 / 886 |

A compiler shared the cores during the run of 102. In single runs, a base level of 1 GiB alone wrote 1,045 bytes, and tables of 16 MiB alone 1,273.
Not measured: a store beyond 2 GB, where blob files may save more, the deeper level 0 with blob files, and its cost for reads.

**Missing files without the debugging interface.** `DB.SSTables` fails while a table is missing, and names none. So a repair scans the keys, takes
each missing table from the `DataCorruption` event, and continues in a view in which it is empty. Blob files exist only in the stores of earlier
releases, which belong to an earlier network and are only read. `SSTables` gives their ids, but a rewritten file has another name. My first check compared
counts, and was wrong twice: an obsolete blob file hid a missing one, on which Pebble panics, and a repair gave up all blocks for one missing file.
The store now reads the file numbers from the manifest, whose on-disk format the pinned format version fixes. Rejected after reading Pebble's source:
`Checkpoint` stops at the first missing file, a recovered panic leaks the iterator of `Get`, and a listing of every possible name has no known upper bound.

**A failed write to the log.** Pebble calls `Fatalf` only if a commit waits for the sync. Blocks are committed without one, so on a full disk the next
commit panicked, which an independent tester (a model) saw once. The file system now ends the process with the gateway's message at the failed call.

### Cost to validators

Pebble is linked into the one binary. Mean of 4 idle validators, three alternating runs (measured):

| | Binary | Anonymous resident memory | File-backed resident memory |
|---|---|---|---|
| Without the gateway | 26.5 MB | 8,586 / 8,524 / 8,624 KiB | 15,629 / 15,695 / 15,538 KiB |
| With it | 37.1 MB | 8,853 / 9,014 / 8,641 KiB | 20,354 / 20,384 / 20,401 KiB |

The file-backed pages are clean and shared among processes, so a validator pays about 0.25 MiB. That does not justify a
second binary.
