# A stalled committee's credit delays a small payment to the same new payee

Found by an independent tester (a model) of merchants, in the fix of K6. Open.

**Symptom.** A committee stalled after it had staged a first credit for a payee. A payment of less than the account price to that payee, inside a healthy
committee, took 8 s instead of 0.4 s, and up to 24 s while the stalled payer resent. Nothing was lost. A stalled committee should delay only payments from and to it.

**Cause.** S23 defers a transfer whose account price depends on a staged credit, until the root decides that credit. K6 needs the wait only
for a credit that could have settled before the transfer was sent.

**Not yet attempted.** The leader could charge once it builds on a root block that is newer than the transfer's arrival. The rule would then move from block
validation to the leader's queue, and the members' judgment of omissions would have to follow. K6's fix stays meanwhile, because it ended a wrong charge.

**Test.** `TestS23CreditOfAStalledCommitteeDelaysNoFundedPayment` is expected to fail.
