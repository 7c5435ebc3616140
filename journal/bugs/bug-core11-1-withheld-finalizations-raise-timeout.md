# core11-1: withheld finalize votes raised the root's timeout to its maximum (partly open)

- **Found by** an independent tester (a model), on real processes with one patched cheater.
- **Symptom.** One of 5 members was offline. Another withheld its finalize votes, and delayed the others for the first 25 s. After a halt of two minutes, the root resumed up to 50 s after the return (3 of 7 runs took over 16 s). d197c9fd has it too.
- **Cause.** A view waits 1.5 timeouts for a finalization, and that wait counted as its duration. The timeout is three times such durations, so from about a second it grew by itself.
  The others then waited that long in the runs in which the returned member abstains.
- **Fix.** A view that times out for lack of a finalization counts as skipped. Only the local timeout changes, and no voting rule.
- **Cost.** Late finalizations raise the timeout only while they come within the wait. That was not measured on a large or overloaded root.
- **Test.** In `TestWaitForWithheldFinalizationsDoesNotRaiseTheTimeout`, the cheaters raise the timeout to 4 s, and stop delaying 48 s before the return.
  Without the fix, two of its three seeds fail: timeouts reach 10 s, and the root misses the limit of 12 s (simulated).
  With the tester's script, the root now resumed after 6.3 s and 7.0 s, with the least timeout (measured, two runs).

## What remains

While the quorum needs the cheaters, their delays alone raise the timeout to 32 s. If the other fifth returns just then, the root resumes after 31 s (simulated, one seed), and the two waits can take 96 s (computed).
`TestRootResumesAfterDelayedVotesHaveRaisedTheTimeout` is the expected failure, and bounds it.

It showed only below 128 unfinalized blocks. From then on, [each run has at most one block](bug-operator-16-fillers-exceed-proof-limit.md), and awaits no finalization.
Without the fix, that test's seed passes 128 blocks before the timeout reaches its maximum, and so resumes in 3 s.

A limit on the wait that ignores the adaptive timeout would cover this. It was not tried: it would end the runs of an overloaded root after four blocks, which needs a measurement at scale.
