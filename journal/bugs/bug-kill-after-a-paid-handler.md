# A kill just after a paid Go handler charged its request twice

**Found by** CI, in one run of `TestS30PaidRequestsSurviveAServerKillAndAStalledCommittee`: an agent paid for 175 requests, and got 174 responses.

**Cause.** The seller wrote the end of a request, which ends its free repetition, when the handler returned. `net/http` sends a short response only afterwards. A kill in between lost the response, and the repetition was charged.
The TypeScript seller writes that record at `close`, after the bytes have left.

**Fix.** The end goes into the hold's next record, or is written 1-2 s later, or at `Close`. A flush instead would have made every short response chunked, and its last chunk would still be unsent.

**Cost.** After a kill, the last request of each hold that was active in the last 2 s buys one free repetition. A busy hold writes two records for each request instead of three; the gain was not measured.

**Not covered.** A concurrent request on the same hold can write its record within that window of microseconds.

**Test.** `TestKillAfterTheHandlerLeavesTheRepetitionFree` charged twice without the fix. It shows this cause; that the failure in CI had it is inferred.
