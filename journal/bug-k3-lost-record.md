# K3: a lost record paid again

Known from the journal.

## Symptom

An emptied or deleted payment record paid again. So did a payout whose record and index lost their newest files, and two
copies of a record that were used at once.

## Cause

Single payments had no index. That of payouts had one copy, which a run read only at its start.

## Fix

One index covers both, with a replica beside the key and one in the configuration directory. A named payment's entry is a
copy of its record, written before the transfer is sent. A payout compares its record with both replicas before each group,
under the lock.

## Still open

If the record and every replica are lost or rolled back together, the disk equals that of a payer who has not yet paid. The
same holds for a payment record of an earlier release that is lost before this one has opened it, and for copies of a record
on two machines.

The ledger cannot decide it. Equal payments are separate payments, so a history with an equal transfer is also that of a
payer who means to pay again. A transfer id derived from the record's path would identify it, but validators remember ids for
about 90 s. Closing it needs permanent state in the ledger, such as a sequence number for each payer.

## Cost

A named payment writes and keeps two more small files. A payout writes two more counts for each group.

## Tests

`TestLostRecordStopsThePaymentUntilItIsRestored`, `TestEitherReplicaRevealsALostRecord`,
`TestCopiesOfARecordInUseAtOncePayEachRowOnce`. `TestLossOfTheRecordAndEveryReplicaStopsThePayment` is expected to fail.
