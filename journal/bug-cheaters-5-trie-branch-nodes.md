# Proofs of branch nodes took a validator out of memory

**Found by** an independent tester (a model) of cheating validators, on real processes.

**Symptom.** One unsolicited `Notification` of 8 MB a second raised a validator's memory to 1,242 MiB.

**Cause.** A branch of a trie proof takes 1 byte on the wire and about 70 in memory, and only verification checked the proof's shape.

**Fix.** Decoding requires one complete tree, a run in each partition, and a whole record in each window. Every branch thus needs a leaf.

**What remains.** A proof of the smallest leaves still decodes to about 15 times its size (computed). That is 120 MB while one message is
handled, and 250 MB for the 16 MiB of answers that wait for a root block.

**Rejected.** One budget of decoded bytes in `codec`: a valid block could exceed it, and whether it did would depend on the message around it.

**Test.** `TestProofOfTinyNodesDoesNotDecode`.
