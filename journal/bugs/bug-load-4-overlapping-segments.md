# load-4: Overlapping segments displaced older blocks

A lead of an independent tester (a model) of the archive, reproduced in a test on the simulated clock.

**Symptom.** A validator with a new disk, whose `max_archive_mib` had a tenth to spare, logged `the archive is complete` without its oldest blocks.

**Cause.** It asks for the last block of a gap, and stored any valid segment with that block. Two cheaters among 10 answered with
that block and the 63 after it, so each such file added one block. The size limit then pruned the oldest files.

**Fix.** A copied segment is cut to the gap before it is stored, so the payload of a block is stored once.

**Limit.** A cheater can still add a padded proof to each block that it serves: 64 KiB at the first attempt, and 63 headers.

**Test.** `TestOverlappingSegmentsDoNotDisplaceOlderBlocks` failed without the fix.
