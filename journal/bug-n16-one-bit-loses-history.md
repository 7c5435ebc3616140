# N16: one flipped bit lost a gateway's history

Found by an independent tester (a model), testing the merchant's tools. Nothing was copied, and the log advised deleting the original.

**Cause.** Pebble refuses a whole database for a damaged log or options file. A damaged table also fails reads of older tables in its key range. The new test showed that Pebble panics on a damaged blob footer.

**Fix.** The copy reads through views that correct one flipped bit in each log or manifest chunk, hide the options and replace damaged tables by empty ones. It verifies each block. Blob footers are checked before Pebble reads them.

**Cost and limits.** A repair reads all tables once more. Damage of more than one bit in a manifest chunk still hides the tables recorded after it; only the archive or a peer restores those.

**Tests.** `TestDamageLosesOnlyTheBlocksOfItsFile`, `one-bit-loses-whole-history.py`.
