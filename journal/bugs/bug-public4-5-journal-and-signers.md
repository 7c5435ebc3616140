# public4-5 and public4-6: a `Payer` ignores its journal with a randomized signer, or after one error

- **Found by** an independent tester (a model) of public bug reports.
- **Symptom.** Once a debit was only in the journal, every order threw `UncheckedOrderError`.
- **Cause.** The MAC key came from a signature, which a randomized signer never repeats. A failed read counted as an empty journal for the life of the `Payer`; Go had that mistake too.
- **Fix.** TypeScript signs the label twice. If the results differ, the key signs each record instead of a MAC. After a failed read, orders go on without the journal, and the next read of the account tries it again. The error of an unchecked order names the failure.
- **Cost.** One more call of an external signer at the start. With a randomized one, a call for each record and a verification of each at the start; Go does not read those records.
- **Tests.** `TestJournalIsReadAgainAfterAFailure`, and "a journal opens with a randomized signer, and after a failure of the signer" in `orders.test.js`.
