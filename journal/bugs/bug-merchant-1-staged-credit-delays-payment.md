# A stalled committee's credit delayed a small payment to the same new payee

Found by an independent tester (a model) of merchants, in the fix of K6.

**Symptom.** A committee stalled after it had staged a first credit for a payee. A payment of less than the account price to that payee, inside a healthy
committee, took 8 s instead of 0.4 s, and up to 24 s while the stalled payer resent. Nothing was lost.

**Cause.** S23 deferred a transfer whose account price depends on a staged credit, until the root decided that credit. K6 needs the wait only
for a credit that had settled before the transfer was sent.

**Fix.** A block records the hash of the signed transfer. A root block that records this block was built after the transfer was sent, so
the next shard block applies every credit that had settled by then. From there on the transfer may be charged. Voters check each step.

| Rejected on paper | Why |
|---|---|
| The leader charges once its root block's timestamp is after the transfer's arrival | Clocks may differ by 2 s, so an honest leader could repeat K6. Voters could not check it, so a faulty one could at will. |
| Record the payee, or the body hash | A leader can record either before a predictable transfer is sent, and then stay on an old root block. |
| Admission compares the entry with the root state, which saves a block | A member would judge a refusal by a newer root state than the leader had, as in N47. |
| Waive the price | Invented credits would create free accounts. |

**Cost.** Such a payment waits for one root pass and a block or two: the script measured 0.4, 0.6 and 0.4 s, against 7.3 s before. Its payer is charged even if the
other credit settles later, as before K6's fix. A body has a new optional field, a chunk has version 3, and a state holds up to 80 KiB of hashes.

**Limits.** A payer that cannot afford the price still waits, because the alternative is a rejection that the credit would have prevented. A leader
that records nothing, or over 64 such transfers in each block, bring back the old wait.

**Tests.** `TestS23SmallPaymentToANewPayeeDoesNotWaitForAStalledCommittee` fails if the leader records nothing.
`TestS23CreditOfAStalledCommitteeDelaysNoFundedPayment`, formerly expected to fail, now offers the transfer to two blocks instead of waiting for 20 empty ones.
Also `TestS23LeaderOnAnOldRootBlockCannotChargeForASettledPayee`, `TestS23FinalDeferralAllowsNoRejection` and `TestS23DeferralTableIsBoundedAndAuthenticated`.

Format 4 decides the account price by [proofs of payees](../decisions/account-price-of-existing-payees.md) instead.
