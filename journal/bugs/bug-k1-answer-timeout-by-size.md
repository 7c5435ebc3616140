# K1: a large network waited only 2 s for the holder of a later block

- **Found by** a design review (a model), from the code.
- **Symptom.** Among 320 simulated validators, a reverted quorum forked beside a connected holder that was paused for over 6 s. From 960 seats, 2 s were enough.
- **Cause.** `computeAnswerTimeout` shortened the wait with the network's size, to meet a goal for the restart time.
- **Fix.** It is deleted. Every network waits 30 s. [The decision](../decisions/answer-timeout.md) has the argument.
- **Cost.** Beside a silent fifth, 320 validators resume after 32.2 s instead of under 10 s (simulated, one seed).
- **Not changed: the later joiner's 2 s.** The reverted registry does not show that it exists, so a longer wait would be paid by every restart of a quorum, not only beside a silent validator.
  Awaiting each connected stranger for 30 s would help only a joiner that pauses between its handshake and its answer, and would let anybody delay a restart. Its 8 connections are [gone](bug-operator4-1-retired-keys-fork.md).
- **Tests.** `TestS6LargeNetworkWaitsForAPausedHolderAfterABriefHalt` pauses the holder for 30 s, where its predecessor allowed 5.75 s.
  `TestLargeNetworkRestartsWithinTenSecondsBesideASilentFifth` required the unsafe rule, and now bounds the delay by one timeout, under another name.
