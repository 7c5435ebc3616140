# payer-12: a discarded move's expiry paid twice if the old network ran again

**Found by** an independent tester (a model) of the gateway and payouts. The fix of [clients-14](bug-clients-14-proved-expiry-unknown-after-upgrade.md) caused it, so no release had it.

**Symptom.** b671b9f recorded a paid payout as expired under a move from old data, within 2 minutes of `valid_until`. The operators restarted v0.1.0, against the manual,
and upgraded later. The payout then paid again.

**Cause.** A modification time before the watermark excludes a move only if the old network never runs after one.

**Failed attempt.** Requiring that the record has no entry in the payer's index. Another independent tester (a model) renamed the record, and it paid twice again (payer-13).

**Fix.** The fix of clients-14 was undone, so no modification time counts.

**Test.** `TestExpiryFromADiscardedMoveWithoutAnIndexEntryPermitsNoPayment`. Its earlier form, with a time of the move in the fixture, failed before.
