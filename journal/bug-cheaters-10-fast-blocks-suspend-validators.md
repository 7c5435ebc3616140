# cheaters-10: fast blocks make honest validators suspend themselves (open)

- **Found by** an independent tester (a model) of cheating validators. It comes from [the fix for K23](bug-k23-duplicate-process.md#the-original-returns).
- **Symptom.** A faulty root leader proposed 13 blocks at once, with timestamps a round apart, and faulty witnesses sent no lease report. The root stalled for 2 s in 5 of 6 runs.
- **Cause.** A validator that applies 3 s of the chain faster than its own clock runs takes that for its return from a pause. A leader controls both the pace and the timestamps.
- **Not tried, for lack of time.** Blocks that this process has voted to notarize need not count. Followers would still suspend themselves, and a mistake in that rule forfeits an honest bond.
- **Test.** `TestFastBlocksOfAFaultyLeaderSuspendNoMember` is expected to fail.
