# payer4-12: calls hang past their signal if a signer or a journal does not answer

Found by an independent tester (a model), in TypeScript. The Go `Payer` had the same fault with its journal.

**Cause.** The callbacks were awaited without the signal or context.

**Fix.** Each wait for a signature or a journal ends with the signal of the call. A journal also has a timeout of 30 s. Orders then go on as after a failed read, and a late answer still counts. `signVoucher` and `flushJournal` take a signal.

**Rejected.** A second argument for `signMessage` could change the meaning of an existing signer with an optional parameter.

**Tests.** `orders.test.js`, `orderwaits.test.js` and `TestOrderEndsWithItsContextWhileTheJournalIsSilent`.
