# members-25: the minimum of seats blocked a dead validator's release

Found by an independent tester (a model) of membership, on real processes.

**Symptom.** One of 6 founders exited. Another died and was never released, so a second failure halted the root with 3 of 5.

**Cause.** `changeSeats` limited releases by `countSpareSeats`, which is 0 at 75% of the genesis seats.

**Fix.** In a development network, `minSeatCount` does not limit a release that lowers the root quorum. Every third release would not lower it, so releases end at most two seats below the minimum.
The limit on absentees still applies.

**Rejected.** The same exemption in production. The forgery bound assumes that attackers hold a fifth of the remaining seats, and only the minimum bounds how far removals raise that share.
A root of 48 seats also tolerates 15 absent members, so one dead seat does not bring it near a halt.

**Cost.** A rule of format 3 changes. A production network at its minimum still keeps a dead validator until a joiner is seated.

**Tests.** `TestS15SeatMinimumBlocksNoReleaseThatLowersTheRootQuorum` and `TestS15ReleasesBelowTheSeatMinimumMustLowerTheRootQuorum` failed before.
`TestS15ProductionReleasesKeepTheSeatMinimum` checks the unchanged production limit. The tester's script passed two runs of two.
