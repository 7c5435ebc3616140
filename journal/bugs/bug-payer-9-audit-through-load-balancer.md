# payer-9: a slow audit through a load balancer never ended

**Found by** an independent tester (a model) of the ledger and the payer's commands. The fix of [ledger-5](bug-ledger-5-corrupt-chunk-holder.md) caused it.

**Symptom.** At 480 kbit/s through a round-robin proxy over 20 validators, an audit restarted until its timeout of 150 s.

**Cause.** A node that first saw a download after its header had left the root history could not verify a chunk, and answered `pruned`.

**Fix.** Such a node passes the chunk on, and the client verifies it. The node remembers no holder, so a repeated read starts at a random member.

**Cost.** A faulty holder can make that client repeat a read.

**Test.** `TestDownloadContinuesThroughANodeWithoutItsHeader` fails without the fix. The tester's audit now ends after 50 s (one run).
