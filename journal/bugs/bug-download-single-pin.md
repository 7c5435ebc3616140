# A download that started before discovery pinned its state at one node

**Found by** `TestDownloadSurvivesTheLossOfOnePinnedMember` on a loaded machine.

**Symptom.** After the loss of one node, a download ended with `data is pruned`, and its caller had to start again.

**Cause.** A download pinned its state at the active members. `GetHeads` waits for their discovery only for half an answer timeout, and `DisableDirect` has none.
With no active member, the download used one entry node. If that node was a member of the committee, it served the state itself and held the only pin.

**Fix.** With fewer than 2 active members, entry nodes complete the list to 4. The sweep of a replay table uses the same code.

**Cost and limits.** Up to 3 more requests for chunk 0 of each shard, and those entry nodes then share the download. A client whose only node is a member still has one pin.
A pin is renewed only by the chunks that its node serves.

**Test.** `TestDownloadWithoutActiveMembersSurvivesTheLossOfOneEntryNode` failed 3 of 3 runs without the fix, with the same error.
With both versions running together in 32 processes on 4 cores, the original test failed 8 of 163 runs without the fix and 0 of 178 with it.

**A failed pin request** was not repeated, so one refusal cost a download that source. The client now makes up to 4 attempts at each node.
`TestDownloadRepeatsARefusedPinRequest` failed without that. A router needs no such loop, because its next chunk request repeats the pin.
