# scale4-4: a leader whose blocks a backup certified stopped proposing

**Found by** an independent reviewer (a model), in the simulator: with packet loss and no spare voter, a committee made no block for 8 s, and 85,713 of 594,000 transfers did not settle.

**Cause.** One member's votes reached the leader late, so a backup certified the block. The leader closed the tally of a final block, but freed its place among the five uncertified blocks only on its own certificate.
After five such blocks it proposed nothing for the rest of the term. The leader and its controller each kept a list of those blocks.

**Fix.** Only the controller has the list, and a block leaves it when it is certified or final. The leader's copy is gone: it finds the blocks to send again among the pipeline's entries.
The time to finality is the latency sample of such a block. It is shorter than the wait for the leader's own certificate would have been.

**The same mistake elsewhere.** By reading, none: a member's pending blocks and a backup's tallies end with the final head, a broadcast ends when its slot is obsolete, and a route frees a message's bytes at its timeout.

**Cost.** None while the leader gets its certificates first.

**Test.** `TestLeaderKeepsProposingWhileBackupsCertifyItsBlocks`, in which no vote reaches the leader. Without the fix, a payment does not settle in 5 s.
