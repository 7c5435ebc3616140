# history-11: `history --checkpoint` printed nothing if its page reached an older event

**Found by** an independent tester (a model) of clients' records, on real processes.

**Symptom.** With one payment before the checkpoint and two after it, the command printed none and failed with `root committee is retired`.

**Cause.** The client discarded a page at the first event that it could not verify.

**Fix.** It requests that page again, limited to the events that it has verified. Only the next page fails. That costs one more request.

**Test.** `TestHistoryReturnsTheEventsAfterACheckpointBeforeItFails` fails without the fix.
The tester's script passes (one run).
