# A routing node stayed with a member that sent corrupt chunks (partly open)

Suspected by an independent tester (a model) of cheating validators, and reproduced on the simulated clock.

**Symptom.** Every repeated read of a chunk through one node returned the same corrupt bytes.

**Cause.** The node does not verify chunks, and sent each read to the member that had last served that state.

**Fix.** A repeated chunk goes to a random member first. If that serves it, the download continues there.

**Cost.** A repeated chunk that only the former member holds takes one more round trip.

**Open.** Once only the faulty member holds the state, the read returns to it. Refusing instead would restart every download that repeats
a chunk after a timeout, so one over a slow link would never end. A full fix needs the node to verify chunks, or the client to name the bad one.

**Tests.** `TestRepeatedChunkReachesAnotherMember`. `TestRepeatedChunkOfAnOldStateLeavesItsFaultyHolder` is expected to fail.
