# A missing blob file crashes a gateway at every start

Found by an independent tester (a model), with random file damage. The gateway panicked in the live store, and again in the repair. After a flipped
bit in a blob's footer, it sometimes exited once before it repaired the store.

**Cause.** Pebble panics when a blob file was absent from its listing, before the check of N16 sees the file. The pruner also returned damage
as an ordinary error, which raced with the report of the damage. That second cause comes from reading the code; a repeat did not show the exit.

**Fix.** A start compares the manifest's files with the directory. A repair lists the missing ones, as an empty table or an unreadable blob file.
Writing and pruning report damage like the reads.

**Cost.** One more listing at a start, and one more open in a repair.

**Tests.** `TestUnreadableBlobFileIsReportedAsDamage` fails without the fix. `TestDamageLosesOnlyTheBlocksOfItsFile` now also removes each file, and panicked without it.
