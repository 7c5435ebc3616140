# A validator that could not return kept dead ones seated

Found by an independent tester (a model) of membership, between the fixes of N39 and N40.

**Symptom.** A released outbound-only validator returned after a reachable one had died. It was never admitted, and the dead one was never released.

**Cause.** The limit on the outbound-only share held the returner back, and it counted against the 10% limit on releases without an end.
In the same way, 256 waiting outbound-only validators refused the reachable joiners that they were waiting for.

**Fix.** A returner counts for two windows after its heartbeat. Admission takes returners before later joiners, and 10% of the seats in 10 of those 16 epochs, so only
one that a limit holds back outlasts them. It cannot renew the time, because that runs from its return. The limit of 256 applies to each kind apart.

Returners have since [lost their priority](bug-members-5-returners-take-all-admissions.md), and count for as long as they only wait for their turn.

**Cost.** Such a returner can still delay a release by 16 epochs. Up to 512 joiners can wait.

**Tests.** `TestS15ReturnerThatCannotBeAdmittedBlocksNoRelease` and `TestS13WaitingOutboundOnlyValidatorsRefuseNoReachableJoiner`.
