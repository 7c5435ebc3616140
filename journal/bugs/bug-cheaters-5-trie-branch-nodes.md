# Proofs of branch nodes took a validator out of memory

**Found by** an independent tester (a model) of cheating validators, on real processes.

**Symptom.** One unsolicited `Notification` of 8 MB a second raised a validator's memory to 1,242 MiB.

**Cause.** A branch of a trie proof takes 1 byte on the wire and about 70 in memory, and only verification checked the proof's shape.

**Fix.** Decoding requires one complete tree, a run in each partition, and a whole record in each window. Every branch thus needs a leaf.

A proof of the smallest leaves still decoded to about 15 times its size (computed), in clients too. A proof of a key or a slot is one path, so it now
decodes at most 25 nodes, in Go and TypeScript.

**What remains.** A state chunk rightly has many partitions. Its one proof can add about 12 MB to its size until it is verified (computed: 4,096 partitions of 32 runs).

**Rejected.** One budget of decoded bytes in `codec`: a valid block could exceed it, and whether it did would depend on the message around it.

**Tests.** `TestProofOfTinyNodesDoesNotDecode`, and `TestProofOfOnePathDoesNotDecodeAWholeTrie`, which failed before the second fix.
In TypeScript, "a trie proof with more nodes than one path is refused, although its root matches" fails without the bound.
