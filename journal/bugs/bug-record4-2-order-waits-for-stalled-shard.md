# record4-2: after a slot move, every TypeScript `payOrder` waits for any stalled committee

Found by an independent tester (a model). An order between two healthy shards lasted for its whole timeout, and returned `committed`.

**Cause.** `payOrder` discarded the destination mask of the outcome, and estimated one. After the first move, the estimate covers all shards.

**Fix.** An order that the call has sent uses the proved header and mask. For an earlier debit, an archived outcome or an archived proof, `PayeeLocator` reads the owners of the payees. If a read fails for 8 s, the mask covers all shards.

**Cost.** After a move, one balance read for each slot of such payees and each slot version. A new order reads the heads less often.

**Tests.** `orderwaits.test.js`.
