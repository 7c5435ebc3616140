# cheaters-10: fast blocks make honest validators suspend themselves

- **Found by** an independent tester (a model) of cheating validators. It comes from [the fix for K23](bug-k23-duplicate-process.md#the-original-returns).
- **Symptom.** A faulty root leader proposed 13 blocks at once, with timestamps a round apart, and faulty witnesses sent no lease report. The root stalled for 2 s in 5 of 6 runs.
- **Cause.** A validator that applies 3 s of the chain faster than its own clock runs takes that for its return from a pause. A leader controls both the pace and the timestamps.
- **Fix.** A member sends one notarize vote for an ordinary block per 0.9 rounds, and may be 1.125 s ahead of that: 6 votes at once with rounds of 250 ms. An honest leader is never that fast. The rule only delays votes, and the rule for suspensions is unchanged.
- **A cheating fifth** gains 1.5 s on the clocks, and 25 ms with each further block, so it needs several runs in a row for 3 s (computed for rounds of 250 ms). In `TestFastBlocksOfConsecutiveLeadersSuspendNoMember`, two runs suspend nobody, and six are an expected failure. Six did so with the third seed that was tried, which the test keeps.
  With longer rounds, [one run suffices](bug-cheaters-11-one-paced-leader.md).
- **Failed first.** A burst of 6 votes for any round failed `TestFastBlocksWithLongRoundsSuspendNoMember`.
- **Cost.** After such a leader, or after a member has caught up, a vote can wait up to 225 ms.
- **Rejected on paper.** Not counting the blocks that this process has voted for leaves followers suspended, and a mistake in that rule forfeits an honest bond.
- **Test.** `TestFastBlocksOfAFaultyLeaderSuspendNoMember` failed before. It now runs until all 14 blocks are notarized. With the tester's script, the longest stall was 2.0 s before (one run), and 0.6-0.9 s after (three runs).
- **Second fix.** The pace of 0.9 rounds was the remaining fault. Votes are now limited by the suspension's own measure of chain time, at the clock's rate, and blocks without the member's vote count too.
  No number of runs gains more than 1.125 s and a round. Such a bucket never refills by itself, so an honest leader takes 1.25 rounds per block while it is nearly empty.
  Skipping a whole round instead timed the leader out, and a fixed delay refilled nothing.
