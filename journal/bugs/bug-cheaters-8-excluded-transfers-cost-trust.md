# cheaters-8: one member made every honest shard leader lose trust

**Found by** an independent tester (a model) of cheating validators.

**Symptom.** A member forwarded many bodies for each payer and id, and escalated a transfer that waited behind some of them. In 16 of 17 attempts
the committee voted that its honest leader withheld work, and trust fell to 5,555-7,894.

**Cause.** Members rely on one rule: a block that leaves transfers behind is full. The leader counted what it took from its queue, but the block
kept only one body for each id. Transfers of a payer that can pay only one fee had the same effect.

**Fix.** `Build` asks the queue for replacements until the block is full or the queue is empty. It continues one execution, so it covers every reason
for an exclusion, including the block's own credits, and executes no transfer twice. No consensus rule changes.

**Rejected on paper.** Removing equal ids misses the fees. Sending every escalation to the inclusion lane would leave members' own forwards waiting
behind blocks that are not full, which also costs trust.

**Cost.** Under such a flood, a leader checks up to its whole queue for one block, as it already did for transfers that its state refuses. That caused members-22.

**Test.** `TestL3TransfersThatExcludeEachOtherCauseNoVoteAgainstTheLeader` fails without the fix, for ids and for fees. The tester's script counted
13 failed terms of honest leaders before the fix, and none after it (one run each).
