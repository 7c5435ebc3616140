# consensus4-2: two ordinary accounts make a validator allocate gigabytes

- **Found by** an independent tester (a model), through the public API.
- **Symptom.** One stream message raised the entry node's peak memory to 1.2-2.5 GiB.
- **Cause.** A proof of absence holds the payee's whole inbox bucket, and payers choose the bucket by the first two bytes of an address. Three limits counted proofs and assumed their size.
  Each proof that a node made for itself also kept a copy of the whole inbox alive.
- **Fix.** Each limit now counts bytes.

  | Where | Bound |
  |---|---|
  | A member's witnesses | 160 MiB. A reservation grows to the true size as each proof arrives, or the transfer is `busy`. |
  | One response with proofs of payees | As many staged credits as one inbox holds, so a single payee always gets its proof |
  | Unread balance proofs, at validators and gateways | 64 MiB |

- **Same kind.** A lagging member executed a proposal's slot changes without a bound (1.5-2.1 s and 700 MB in the tester's unit test), and a voter put all of them in an error text. They are now bounded by one slot table, and counted.
- **Not done: a proof of constant size.** One proof can still have 1.3 MB (computed), for a prefix that a payer has filled. The mean over random payees stays at 16 credits.
  - A sorted tree changes `InboxRoot`, which every client checks, so it needs a move to a new genesis.
  - A cap on a bucket would refuse honest traffic: a busy payee has up to 24 staged credits from each of 39 sources, and buckets merge as the inbox drains.
  - A proof without the inbox works under a head that is newer than the anchor, because that block has applied every settled credit. The root state does not keep the times of recent heads,
    and a first payment would wait for one more block.
- **Tests.** `TestWitnessesOfOneClientAreBoundedInBytes`, `TestProofsOfOneResponseRepeatAtMostAWholeInbox`, `TestUnreadBalanceProofsOfOneClientAreBoundedInBytes` and
  `TestOversizedSlotChangesCostNoExecutionAndNoLongError` each failed without its bound.
