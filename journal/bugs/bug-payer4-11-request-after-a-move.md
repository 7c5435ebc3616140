# After a move, a repeated `pay --request` had no outcome

Found by an independent tester (a model).

**Symptom.** It exited with 3 and "wrong network" at every attempt.

**Cause.** The request's network was checked before the name was looked up.

**Fix.** A request for a predecessor network forbids a signature, and still gets the name's outcome.

**Cost.** None.

**Tests.** `TestRepetitionAfterAMoveReportsNoPaidRowAsUnpaidAndNoOldToken`.
