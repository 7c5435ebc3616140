# N54: One timeout covered a whole dial

Found by an independent tester (a model), in the part "environment". A validator never connected while a DNS lookup took over 2 s, or
while a name's first address dropped packets (`slow-dns-blocks-peers.py`, `second-address-never-dialed.py`).

**Cause.** The lookup and all addresses shared 2 s.

**Fix.** The lookup has the resolver's own timeouts. Each address gets 2 s, and the one that last worked goes first.

**Cost.** IPv6 and IPv4 addresses are no longer raced, so a dead first address delays the first connection by 2 s.

**Test.** `TestDialGivesTheLookupNoDeadlineAndTriesEachAddress`.

## N54: fixed timeouts in the clients

Found by an independent tester (a model). A feed's backlog and `settled` never arrived over a slow link.

**Cause.** The timeouts bounded a whole page or poll.

**Fix.** Feeds count bytes as progress, and the timeout of a poll follows the latest poll's duration.

**Tests.** `TestPageThatIsArrivingOutlastsTheGatewayTimeout` and `TestTransferSettlesWhenHeadsArriveAfterTheFirstTimeout` fail on b671b9f. In TypeScript,
"a page whose bytes are arriving outlasts the timeout for silence" fails without the fix.
