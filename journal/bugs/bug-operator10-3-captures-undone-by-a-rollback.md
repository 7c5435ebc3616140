# operator10-3: after a rollback, `CaptureAll` succeeded for undone captures

- **Found by** an independent tester (a model) of the operator's procedures, with a TypeScript seller. Go had the same fault.
- **Symptom.** A move with a rollback undid a seller's captures. The holds were open and the seller had their vouchers, but it reported success and never captured again.
- **Cause.** A record's captured total and its closed flag were proofs of the earlier network, and nothing said so.
- **Fix.** A record names its network. A server reads the hold of each other record once, and takes the captured total from that read. `CaptureAll` waits for those reads.
  A hold that is absent before its expiry, although the server has not begun to close it, gives `ErrCollectionUnknown`. The proof of the seller's own account does not cross a move either.
- **Rejected.** Reading all holds at each restart would also cover a fork, but would delay `CaptureAll` after every kill by one read for each hold.
- **Cost.** About 55 bytes in each record. One read for each unexpired hold after a move, and after the upgrade from d197c9fd, whose records name no network.
- **Open.** An absent hold has no record in the ledger. So one that the server had closed looks the same after an ordinary move and after a rollback of its open (`rollback-of-a-closed-hold`). So does one that has expired meanwhile.
  By reading, a seller that continues after a fork keeps its records too, because the network id stays.
- **Tests.** `TestSellerRepeatsOnlyTheCapturesThatARollbackHasUndone`, `TestRollbackOfAnOpenIsNoSuccess`, and "after a move, a seller repeats exactly the captures that a rollback has undone" in `paidserver.test.js`.
