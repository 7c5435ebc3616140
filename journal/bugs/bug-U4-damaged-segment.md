# U4: one flipped bit cost a whole archive segment

**Found by** an independent tester (a model) of storage, by reading.

**Symptom.** A segment of up to 64 blocks has one checksum. A holder stops serving a damaged file and copies it again. If every holder's copy had a flipped bit, each in another block, all of its blocks were `pruned`.

**Cause.** Nothing read a file past its checksum. An earlier note held that only the blocks after the damage could be verified. But the proof of an earlier block needs only the later headers, not their payloads.

**Fix.** A read that finds damage decodes the file, verifies its root proof, and stores each run of intact blocks as a segment before it answers. The refiller then copies only the damaged block, from any holder that has it.

**Measured.** Of 1,000 random bit flips in a segment of 32 blocks with 20 transfers each, 867 left 31 blocks. The other 133 left none.

**What remains.** Damage to a length breaks the decoding, and so does a zeroed sector in most cases; damage to the proof or a header hides every block before it. Recovery from those needs a checksum and a proof for each block, which is a new file format.
Damage is found only by a read, and the offline reader of a move salvages nothing. A shard record that is damaged on every member is still lost, unless an archive has its block.

**Cost.** None without damage. The damaged file stays on disk until it expires.

**Test.** Both cases of `TestSegmentThatIsDamagedOnEveryHolderLosesOnlyTheBlocksWithoutAnIntactCopy` lost height 1 without the fix.
