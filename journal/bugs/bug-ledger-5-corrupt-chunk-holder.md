# A routing node stayed with a member that sent corrupt chunks

Suspected by an independent tester (a model) of cheating validators, and reproduced on the simulated clock.

**Symptom.** Every repeated read of a chunk through one node returned the same corrupt bytes, so an audit stalled until its timeout.

**Cause.** The node did not verify chunks, and sent each read to the member that had last served that state. Soon no other member held it.

**Failed attempt.** A repeated chunk went to a random member first. That helped only while other members still had the state.

**Fix.** The node keeps the final header of each download, and verifies a peer's chunk before it answers. It leases the state at four members, reads from them
in rotation, and drops one that sends a corrupt chunk. Without a holder the read fails as `pruned`, and the audit starts again. Verification alone would
not do: with a faulty fifth and 40 shards, nearly every attempt would meet a faulty holder. With four holders, 6% do (computed).

The node also remembered only one download for each shard, so a second client's made it forget the first one's holder. It now keeps 64.

**Cost.** A routed download takes four leases instead of one, and three more copies of chunk 0.
Audits of 300,000 accounts through one URL took 0.3-0.4 s instead of 0.2-0.3 s (measured: one run
of 40 audits each, up to 8 at once, 15 validators at 600 transfers/s on 4 cores).

**Tests.** `TestRoutedDownloadOutlastsAFaultyHolder`, `TestRoutedDownloadFailsAsPrunedIfItsOnlyHolderIsFaulty` and
`TestDownloadsOfAnotherClientDoNotEndARoutedDownload` fail without the fix. They replace two tests that allowed corrupt answers before a right one.
