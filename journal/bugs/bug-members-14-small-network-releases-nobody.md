# members-14: a network of under ten seats released nobody

**Known** from the fix of N40, and reproduced on the root state machine.

**Symptom.** A dead founder kept its seat after a joiner had replaced it. With four founders, a second such death leaves 4 of 6, which is no root quorum.

**Cause.** The limit on releases, 10% of the seats, was rounded down to none.

**Fix.** One validator at a time may be released beyond that limit, if that lowers the root's quorum. Only development networks are that small.

**Rejected.** One release at any size. From 4 or 7 seats it keeps the quorum, so validators that would have been one after the absentee's return no longer are.

**Cost.** A network of 4 or 7 seats keeps a dead validator until another joins.

**Tests.** `TestS15NetworkOfUnderTenSeatsReplacesEveryDeadFounder`, `TestS15ReleaseBeyondTenPercentMustLowerTheRootQuorum` and
`TestS15NetworkOfUnderTenSeatsReleasesOneValidatorInAWindow` failed before. The script of N40, with four founders and three deaths, passed three runs of three.
