# payer-12: a discarded move's expiry paid twice if the old network ran again

**Found by** an independent tester (a model) of the gateway and payouts. The fix of [clients-14](bug-clients-14-proved-expiry-unknown-after-upgrade.md) caused it, so no release had it.

**Symptom.** b671b9f recorded a paid payout as expired under a move from old data, within 2 minutes of `valid_until`. The operators restarted v0.1.0, against the manual,
and upgraded later. The payout then paid again.

**Cause.** A modification time before the watermark excludes a move only if the old network never runs after one.

**Fix.** The record must also have no entry in the payer's index. b671b9f writes one before it reads a record, and v0.1.0 writes none.

**Cost.** An expiry in a record that b671b9f has used again needs the move's files, which cover 24 hours of format 2.

**What remains.** The same events pay twice if that entry is lost too, or the record has another path (K3). Nothing then distinguishes the record from one of v0.1.0.
`TestExpiryFromADiscardedMoveWithoutAnIndexEntryPermitsNoPayment` is expected to fail.

**Test.** The case `used by a release with moves` of `TestExpiryThatAnEarlierNetworkProvedNeedsNoFilesOfTheMove` fails without the fix.
