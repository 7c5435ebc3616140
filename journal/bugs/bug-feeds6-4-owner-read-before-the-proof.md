# feeds6-4: `verifyPayment` could read a payee's owner from before the proof

- **Found by** an independent tester (a model), by reading.
- **Symptom:** for a proof from the archive, the TypeScript client read the payees' owners with a minimum root height of 0. A lagging node could name a former owner, and a later balance could then lack the credit. That effect was not reproduced.
- **Cause:** the session's root height was raised only after that read. The other two callers take their header from a read of the session.
- **Fix:** raise it first.
- **Test:** "pruned transfers get outcomes and proofs from the archive, and an old proof stays valid" in `network.test.js`.
