# client5-8: a statement blamed credits that had settled

- **Found by** an independent tester (a model).
- **Symptom:** over a slow link, a busy payee's statement failed after 67 s with "have not settled".
- **Cause:** the timeout applied to every page, but all pages of a proof except its last carry the previous proof's coverage.
- **Fix:** only the last page of a proof that was read after the timeout can fail the statement. Root time cannot measure that timeout, because it stops in a halt.
- **Cost:** a real failure comes one proof later, about 1 s.
- **Test:** `TestOnlyAProofReadAfterTheTimeoutBlamesACredit`.
