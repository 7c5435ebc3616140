# U7: no outcome after a move for a transfer that expired while a shard retired

- **Found by** reading, when the number of committees became variable. It was not reproduced on processes.
- **Symptom.** The search of an earlier network's archive reported `pruned` instead of `expired`, so an interrupted payment stayed `unknown`.
- **Cause.** The search required a block after the transfer's validity from every shard that had been active in it. A retired shard makes none.
- **Fix.** A shard's blocks are also complete if they end, without a gap, in its inactive block, and no later block of shard 0 in that period shows it active again.
- **Test.** `TestS7SearchProvesExpiryAcrossARetirement` failed without the fix. It also requires an error for a missing last block, an earlier gap and a reactivation.
