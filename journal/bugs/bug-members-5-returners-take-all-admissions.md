# Returning validators took every admission

Suspected from the fix of N40, and reproduced on the root state machine.

**Symptom.** 20 of 100 validators never voted, and sent a heartbeat after each release. Neither a joiner nor an honest returner got a seat in 40 epochs.

**Cause.** The queue was ordered by the height of the first join, so a founder returned to its front.

**Fix.** It is ordered by the epoch in which each validator began to wait. A returner can now wait for more than two windows, so it counts against the
10% limit on releases for as long as only the queue holds it back.

**Cost.** A returner waits behind up to 512 joiners, and meanwhile uses up one release.

**Tests.** `TestS13ReturnersDoNotTakeEveryAdmission` failed before. `TestS15ReturnerBehindJoinersCountsAgainstTheReleaseLimit` covers the limit.
