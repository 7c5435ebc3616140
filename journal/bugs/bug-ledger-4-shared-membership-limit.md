# One client used up a node's membership requests

Suspected by an independent tester (a model) of the API's limits, and reproduced on the simulated clock.

**Symptom.** Clients that repeated a request which was not yet recorded made the joins and exits of others `busy` at that node.

**Cause.** All clients shared one token bucket of 4 requests a second, and the fastest caller got each token.

**Fix.** Callers wait for the bucket in arrival order, with at most one waiting request for each client.

**Cost.** n flooding addresses delay a request by n/4 s.

**Test.** `TestFloodOfMembershipRequestsDelaysAnotherClientByOneRequestEach`.
