# A flooded relay could fetch nothing from its own holder

**Found by** `TestFetchPassesRelaysThatAFifthFloods`, which failed on 7 of 16 draws of the genesis (simulated).

**Cause.** An outbound-only holder charges relayed uploads to the relay, with a burst of 20 s. The relay's own requests met the same account with a burst of 1 s,
so they were refused while the flood used that burst. The relay also had only that one path, where other requesters have six.

**Fix.** The holder counts a relay's own requests as those of one requester behind it. After a `busy`, a relay also asks through the holder's other relays.

**What failed.** Asking through all relays from the start let one faulty relay keep a lost block from counting as pruned.

**Cost.** Once a relay has passed on a request, its own direct share is half as large.

**Tests.** `TestRelayThatAFifthFloodsKeepsAShareForItsOwnRequests` and the test above failed without the fix. Both pass on 48 draws.
