# client5-1: after a fork, a shared journal pays an order twice

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `pay` wrote a record on the lost chain. A worker that had read the journal earlier then appended one on the live chain. From then on the lost order was reported as settled, and the live one was paid again.
- **Cause.** Go and TypeScript checked only the newest record's root block, and assumed that its writer had checked all earlier ones. Both debits had one index, and the log kept the first.
- **Fix.** A record of version 2 names the root blocks of other records that its writer has verified: the previous one of its own, and those that it checked at its start. A reader checks every root block that no record names.
  That is one block for each writer since the last start. A lost record only uncovers its ancestors. Records of version 1 count as one chain, as before.
- **Rejected on paper.** Checking every record costs an ancestry page for each 64 s of a busy worker's life. Refusing two debits with one index misses a lost debit that an order's creation time skips.
- **Cost.** About 55 bytes for each record. d197c9fd ignores the new records, so it downloads those debits.
- **Tests.** `TestS25RecordOfTheLiveChainHidesNoLostOneInASharedJournal` failed with only the last tip checked. `TestTipsCoverEveryRecordOfAJournal` and its counterpart in `orders.test.js` test the rule, and `TestRecordOfFormat4Opens` a record of d197c9fd.
