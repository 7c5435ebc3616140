# members-35: one cheater almost stopped the copy of a leaver's archive

Found by an independent tester (a model) of membership, on real processes. The fix of [members-33](bug-members-33-replayed-heartbeats.md) caused it.

**Symptom.** One validator sent 50 requests/s through each relay of four leavers. 150 s after their bonds had returned, no handover had ended, and half of the blocks were on no seated validator.

**Cause.** The return of a bond cleared the peer address, so peers reached a leaver only through relays. A holder charges a relayed request to the relay, so the cheater used up the honest requesters' limit.

**Fix (format 3).** The address stays until the archive expires. Each requester then has its own limit.

**Cost.** The registry keeps a former seat holder's address for up to a day.

**Holders that never had an address.** Their requesters shared the relays' limits, so one cheater left another requester 0 of 5 segments (simulated). The holder now shares
half of a relay's part among the requesters that it names, so inventing some gains the relay nothing. A relay also lists and limits the requests of each requester apart:
a flood had evicted the others from its list within 256 ms.

With four flooders, segments of 500 kB and the usual burst of 1 s, one segment closed a relay for 6 s, and 5 of 12 fetches timed out. With a burst of 20 s for relays,
16 of 20 consecutive fetches succeeded, at 67 kB/s; the other four exceeded the requester's own share. A queue was not built: its wait for 24 flooded paths is 12 s too.
`TestRelayedSegmentRequestsDoNotStarveOtherRequesters` and `TestFetchPassesRelaysThatAFifthFloods` cover this.

**Test.** `TestS16ExitedValidatorKeepsItsPeerAddressUntilItsArchiveExpires` failed before.
