# record10-2: the repetition of a response that a crash had cut was charged again

- **Found by** an independent tester (a model) of paid requests, on real processes.
- **Symptom.** A seller was killed during a body. The buyer repeated the request, and paid three times for two complete responses, in all four pairs of languages.
- **Cause.** Both buyers took the header as the answer, so they never repeated that voucher. The TypeScript seller had a second fault, which the new test showed:
  it took a response's own first write for a handler's output on the socket, and ended the repetition there.
- **Fix.** A failed read of a paid body returns its voucher to the unconfirmed ones. The TypeScript seller ends a repetition when the response closes.
- **Rejected.** Reading a clone of the response in TypeScript would buffer a whole stream. The first fix returned a copy of the response, which [lost bodies](bug-payouts11-1-paid-response-loses-its-body.md), and it [caused 402s](bug-payouts11-4-canceled-streams-cause-402.md).
- **Cost.** If the seller has not crashed, it refuses that voucher, which costs one round trip.
- **Open** outside Node.js, as in a browser, which cannot observe a stream without locking it. "expected failure record10-2" in `paidserver.test.js` shows it.
- **Limit.** A Go buyer must read the body to its failure. A TypeScript handler that writes to the socket itself gets no repetition.
- **Tests.** `TestRepetitionOfACutResponseIsFreeOnlyAfterACrash`, and "the repetition of a response that a crash has cut is free" in `paidserver.test.js`. Both fail without the fix.
