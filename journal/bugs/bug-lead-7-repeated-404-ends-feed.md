# lead-7: two 404 responses of a proxy ended a new feed

**Found by** a full test run, in which `faultyproxy.test.js` drew that sequence of faults.

**Symptom.** A TypeScript feed ended with `HTTP 404` before its first page. The Go client called a working gateway "not a gateway".

**Cause.** The fix of N58 took a URL for a validator's if two gateway calls got 404, and a ledger call between them succeeded. A proxy with one failing backend answers the same.

**Fix.** A validator refuses `GatewayService` itself, with `invalid_argument` and the cause. Both clients retry every 404, and their probes are removed.

**Cost.** A feed from a wrong URL that answers only 404 retries until its timeout or signal, as it did with the probes.

**Tests.** `TestFeedReconnectsAfterAProxyAnswers404/before_the_first_page` and "a feed outlasts 404 responses before its first page" failed before.
`TestClientReportsMissingGateway` and "a feed from a validator's URL fails with the cause" check the refusal.
