# operator-9: a restarted root ran two head checks in sequence

[One signed head poll](../decisions/head-poll.md) has since replaced the head check.

- **Found by** an independent tester (a model) of restores. It is a regression from [the fix for K1](bug-k1-rollback-forks.md).
- **Symptom.** With 1 of 10 validators down, a restarted root quorum resumed after 2.5-7.0 s, and after 5 s or more in 13 of 21 restarts. b671b9f took 0.5-1.8 s.
- **Cause.** A poll covers only the nonces that had arrived when it opened, and the collector kept it open during its own head check of 2 s.
  A later member got its result from the next poll, and only then began its own check of 2.5 s.
- **Fix.** Once a quorum has signed a poll as blocked, the collector replaces it if a member has sent a nonce that it lacks (`rootengine/poller.go`).
  The collector's check continues, and its outcome applies to the new poll.
- **Why no fork.** Both timeouts and all rules of the members are unchanged, and a faulty collector could always open polls at these times.
- **Cost.** At most one more poll per collector and round during the 2 s of its check. A cheating member that changes its nonce can cause all of them,
  but cannot restart the check or replace a poll that still lacks a blocked quorum. The load was not measured on a large root.
- **Test.** `TestRestartWithAnAbsentMemberWaitsForOneHeadCheck` fails in 19 of its 20 cases without the fix. It also requires that the root waits for the 2 s.

| Time until a new block, with 1 of 10 validators down | Before | After |
|---|---|---|
| Simulated, 20 cases | 3.2-4.8 s | 2.5-3.5 s |
| Real processes, the tester's script | 2.5-7.0 s (the tester's 21 restarts) | 2.5-4.5 s (29 restarts) |

Four of the 29 exceeded the script's own limit of 4 s. In each, three or four members kept running. Those sign as blocked only after a stall of
1.5 root timeouts, which probably explains the difference; it was not traced. The simulation did not reproduce the 7 s.

| Rejected on paper | Why |
|---|---|
| Start a member's check from any blocked result, without its nonce | A faulty collector could replay the result of an earlier halt, so that the check expires before the checkers have started. |
| Shorter checks | A distant holder of a later block would have less time to answer. |

## A rolling restart halted the root

A restarted member was ready after about 1 s, but abstains for up to two runs of views. Restarts that waited only for `/ready` therefore left the root without a quorum.
With a validator absent, the head check then lasts until its timeout. The fix above does not change this: 18 restarts caused 4 halts of 3.9-4.4 s with and without it,
against 3 of 1.8-2.1 s on b671b9f. The longest simulated halt was 4.7 s.

**Fix.** A member is ready only once a final block has passed its horizon, as after a loss of votes. The manual needs no pause between restarts.
The tester's script then saw no halt in 18 restarts.

**Cost.** A restarted member is ready up to 8 s later. It answers reads as early as before.

**Test.** `TestRollingRestartWithAnAbsentMemberDoesNotHaltTheRoot` failed while it waited by the old condition. Its limit is now 2 s instead of 3 s, for four seeds.

## What remains

A restarted quorum still waits 2.5 s for an absent validator. That is the price of the fix for K1: the absent one may be a distant holder of later blocks.
`TestRestartedQuorumResumesWithoutWaitingForAnAbsentMember` is expected to fail: the root resumes after 2.8 s against a limit of 2 s, which it meets if nobody is absent.
