# operator4-11 and operator5-5: a move drops a returning validator, and seats replaced keys

- **Found by** an independent tester (a model) of the operator's tools. A second one reproduced the part about keys.
- **Symptom.** A released validator that one move had carried got no entry from the next one. A move also dropped a pending replacement of keys, and a rollback undid a finished one, so keys that may be stolen got the seat again.
- **Cause.** The export recognized a returner by its last seat's epoch, which a genesis resets. It copied the keys of the exported root state alone.
- **Fix.** A waiting validator of the genesis has had a seat. Each entry gets the keys that its owner has approved, its exit request and its penalty as of the last stored root block, unless a joiner has reused its ID.
- **Left.** `countAbsentees` and `countReturners` also skip a carried returner. They bound the share of seats that releases remove in one window, and the new network starts that window again.
- **Tests.** `TestMoveCarriesAWaitingValidatorOnlyIfItHasHadASeat` and `TestMoveSeatsNoKeysThatTheOwnerHasReplaced` failed with the old conditions.
