# members-25: the minimum of seats blocks a dead validator's release (open)

Found by an independent tester (a model) of membership, on real processes.

**Symptom.** One of 6 founders exits. Another dies and is never released, so a second failure halts the root with 3 of 5.

**Cause.** `changeSeats` limits releases by `countSpareSeats`, which is 0 at 75% of the genesis seats.

**Status.** No fix has been implemented or tested.

**Proposal.** Exempt a release that lowers the root quorum from `minSeatCount`, but not from the forgery bound.

**Test.** `TestS15SeatMinimumBlocksNoReleaseThatLowersTheRootQuorum` is expected to fail.
