# record10-2: the repetition of a response that a crash had cut was charged again

- **Found by** an independent tester (a model) of paid requests, on real processes.
- **Symptom.** A seller was killed during a body. The buyer repeated the request, and paid three times for two complete responses, in all four pairs of languages.
- **Cause.** Both buyers took the header as the answer, so they never repeated that voucher. The TypeScript seller had a second fault, which the new test showed:
  it took a response's own first write for a handler's output on the socket, and ended the repetition there.
- **Fix.** A failed read of a paid body returns its voucher to the unconfirmed ones. The TypeScript seller ends a repetition when the response closes.
- **Rejected.** Reading a clone of the response in TypeScript would buffer a whole stream.
- **Cost.** If the seller has not crashed, it refuses that voucher, which costs one round trip. A TypeScript buyer returns a copy of the response, whose body has no BYOB reader and whose headers are mutable. The time of that copy was not measured.
- **Limit.** The buyer must read the body to its failure. A TypeScript handler that writes to the socket itself gets no repetition.
- **Tests.** `TestRepetitionOfACutResponseIsFreeOnlyAfterACrash`, and "the repetition of a response that a crash has cut is free" in `paidserver.test.js`. Both fail without the fix.
