# N54: One timeout covered a whole dial

Found by an independent tester (a model), in the part "environment". A validator never connected while a DNS lookup took over 2 s, or
while a name's first address dropped packets (`slow-dns-blocks-peers.py`, `second-address-never-dialed.py`).

**Cause.** The lookup and all addresses shared 2 s.

**Fix.** The lookup has the resolver's own timeouts. Each address gets 2 s, and the one that last worked goes first.

**Cost.** IPv6 and IPv4 addresses are no longer raced, so a dead first address delays the first connection by 2 s.

**Test.** `TestDialGivesTheLookupNoDeadlineAndTriesEachAddress`.
