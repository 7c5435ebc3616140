# N39: exits left only outbound-only validators

Found by an independent tester (a model) of membership.

**Symptom.** Four outbound-only validators joined and the four reachable founders exited. The network halted for good
(`exits-leave-only-outbound.py`).

**Cause.** Only a request to join or to drop an address checked the outbound-only share. The closing block that changes seats did not.

**Fix.** That block checks each exit and admission against the seats as they then are. A validator that was silent in the last epoch does
not count as reachable, and an exit also waits if the others would lack a root quorum. `validator status` names the wait.

Bans and releases do not wait. A dead or banned validator serves no connection, and its seat only takes a vote from the quorum. After them,
outbound-only admissions and reachable exits wait until the share is restored. A fifth that avoids its release [can prolong that wait](bug-members-13-blocked-exits.md).

**Cost.** An exit can wait for a joiner without a deadline, as it already did at 75% of the genesis seats.

**Tests.** `TestS13ExitWaitsForAReachableReplacement` and `TestS13MembershipTurnsOverTwice`.
