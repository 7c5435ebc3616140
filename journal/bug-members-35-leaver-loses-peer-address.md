# members-35: one cheater almost stopped the copy of a leaver's archive

Found by an independent tester (a model) of membership, on real processes. The fix of [members-33](bug-members-33-replayed-heartbeats.md) caused it.

**Symptom.** One validator sent 50 requests/s through each relay of four leavers. 150 s after their bonds had returned, no handover had ended, and half of the blocks were on no seated validator.

**Cause.** The return of a bond cleared the peer address, so peers reached a leaver only through relays. A holder charges a relayed request to the relay, so the cheater used up the honest requesters' limit.

**Fix (format 3).** The address stays until the archive expires. Each requester then has its own limit.

**Cost.** The registry keeps a former seat holder's address for up to a day.

**Open.** Requesters of a holder that never had an address still share their relays' limits. On the simulated clock, one cheater's requests left another
requester 0 of 5 segments: `TestRelayedSegmentRequestsDoNotStarveOtherRequesters`, an expected failure. No fix was implemented. A limit for each named
requester would let a faulty relay invent requesters, and so exhaust the holder's total limit. A fix needs a fair queue for each holder in the relay.

**Test.** `TestS16ExitedValidatorKeepsItsPeerAddressUntilItsArchiveExpires` failed before.
