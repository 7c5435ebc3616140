# limits10-2: after a gateway's pause, all but 256 of a Go client's feeds hang and end

- **Found by** an independent tester (a model), with 600 feeds and a pause of 22 s. d197c9fd has the same code.
- **Symptom.** 344 feeds never reconnected, and ended with "no answer" while the gateway served the others.
- **Causes.** The transport repeated every failed HTTP/2 call over HTTP/1.1, also after a ping's timeout. There `MaxConnsPerHost` was 256, and a feed never frees its connection,
  so later calls waited without an error. Behind an HTTP/1.1 proxy, 256 feeds or submission streams therefore blocked all other calls without any fault.
- **Fix.** A client falls back only if the host accepts a new connection and then refuses HTTP/2 on it. After a timeout it reports the error, and after an answer it repeats the call over HTTP/2.
  A semaphore replaces `MaxConnsPerHost`: it counts dials and unary HTTP/1.1 calls, but no stream that has its connection. Submissions and a gateway's calls to validators use the same transport.
- **Rejected.** A second transport for streams would open a second TLS connection to each node, and dial once for each feed of a burst.
- **Cost.** A failed call waits for one shared probe, of at most 5 s. Behind an unencrypted HTTP/1.1 proxy, that adds a connection and two round trips every 30 s.
  Only the node's limits bound a client's HTTP/1.1 streams.
- **What remains.** 256 unary HTTP/1.1 calls that a node holds delay the next call until one ends. A TCP proxy that closes the probe's connection just before its backend returns causes a fallback of 30 s.
- **TypeScript** has neither a fallback nor a limit of its own. A browser limits its HTTP/1.1 connections to a host, which a page cannot change.
- **Tests.** `TestPauseCausesNoFallbackToHTTP1`, `TestHeldCallsBlockNoOtherCall` and `TestUnaryHTTP1CallsAreBounded`.
  `TestFailedCallIsRepeatedOverHTTP2` replaces a test that required the repetition to use HTTP/1.1.
- **Runs,** measured on three cores that other clusters shared. Without the fix, 344 of 600 feeds ended, and the client had 257 connections. With it, no feed ended in two runs, with 1 or 2 connections.
  One run delivered everything. The other, on overloaded cores, failed with 30 of 1,500 payments still undelivered at its deadline.
  A run with 2,000 feeds, a kill and pauses also ended no feed, and failed with 457 of 22,500 undelivered. Both backlogs were shrinking.
