# members-13: slow members and a silent fifth blocked every exit (open)

**Suspected by** an independent tester (a model) of membership, and reproduced on the root state machine.

**Symptom.** Of 20 validators, 3 were too slow to vote and 4 withheld their votes. All sent heartbeats, so none was released. An exit waited with
"7 of 19 validators would be offline", and nothing would have ended that wait.

**Cause.** Since members-11, whoever missed the latest sample counted as stopped, even with a heartbeat.

**Failed attempt.** A validator with a heartbeat counted as running if it had also been online and missed samples in the epoch before. The exit then completed, but other exits
[halted the root](bug-members-20-exit-relies-on-heartbeats.md) without an attacker, so the change was undone. A fix needs evidence of timely root votes, which the root state lacks.

**Test.** `TestS13SlowMembersAndAFifthThatWithholdsVotesBlockNoExit` is expected to fail.

**A second case.** A reachable fifth with a heartbeat in every third epoch is neither released nor counted as reachable. With 40% outbound-only seats, the exit of a reachable
validator then waits for joiners. Counting silent seats as reachable would end that, but it is the mistake of members-4, and the network is known to work only while half of
the running validators accept connections (L8). `TestS13SilentFifthBlocksNoExitAmongOutboundOnlyValidators` is expected to fail.

## Options that were not built

| Option | Why not |
|---|---|
| Omit non-voters from the root, up to 10% | It moves the limit from 14% to 20% slow seats, and only in a root of all seats. A sampled root would stall in half of its epochs there. |
| Permit an exit that lowers the root's quorum | It is safe without any evidence, but the next exit waits at 3f+1 seats. |
| Count a heartbeat that the root records within a few blocks | It excludes members-21. But a validator that dies after it counts for an epoch, so it trades a delayed exit for a halt. |
| A deadline for the wait | If the root needs the leaver, nothing can restore its quorum. A leaver that stops its machine exits without a check, and can start it again if the root halts. |
| Record the signers of root certificates | It is the real evidence, for the root's members only, at a signature check in each sample interval. |

## Signers of root certificates, examined for version 5

A `VoteReport` could carry a root certificate without a new encoding, and an exit could be permitted if its signers, less the leaver, are a quorum of the smaller root. I did not build it, because it adds nothing to
the second option above. A certificate ends at its quorum, and a fast leaver is in it. So the test passes exactly when the exit lowers the quorum, and at 19 seats the next exit waits as before.
Counting later votes too would count the slow validators, which is members-21. The only exact evidence that the root runs without a validator is that it has done so, and a leaver that stops its machine already exits without a check.
