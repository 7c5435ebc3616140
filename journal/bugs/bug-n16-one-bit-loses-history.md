# N16: one flipped bit lost a gateway's history

Found by an independent tester (a model), testing the merchant's tools. Nothing was copied, and the log advised deleting the original.

**Cause.** Pebble refuses a whole database for a damaged log or options file. A damaged table also fails reads of older tables in its key range. The new test showed that Pebble panics on a damaged blob footer.

**Fix.** The copy reads through views that correct one flipped bit in each log or manifest chunk, hide the options and replace damaged tables by empty ones. It verifies each block. Blob footers are checked before Pebble reads them.

Only the manifest maps a table's values to blob files, so worse damage to it still lost all later tables. It is now written twice, the replica after the original's `fsync`, and a repair takes each chunk from a copy in which it is valid.

A missing blob file has [its own entry](bug-history-8-missing-blob-file.md).

**Cost and limits.** A repair reads all tables once more. Each flush or compaction has one more `fsync`. Damage to the same chunk of both copies still hides the later tables; only the archive or a peer restores those.

**Tests.** `TestDamageLosesOnlyTheBlocksOfItsFile` fails without each of the five parts, and `TestDamagedManifestIsReportedAndLosesNoBlock` without the replica. Script: `one-bit-loses-whole-history.py`.
