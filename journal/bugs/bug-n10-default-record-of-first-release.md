# N10: an interrupted payment of v0.1.0 was paid again

Found by an independent tester (a model) of the payer's commands.

## Symptom

The changelog's step, to repeat an interrupted `pay`, paid twice (`upgrade-repeated-payment.sh`).

## Cause

v0.1.0 kept default records directly in the temporary directory, which later releases did not search.

## Fix

On a network with predecessors, the search includes the user's own such files. They have no marker, so each counts until a
command has reported its outcome and written `RECORD.reported`.

## Cost

A new payment on a migrated network lists the temporary directory.

## Tests

`TestPaymentsInterruptedBeforeAMigrationPayOnce`, with records that b4ee068 and b671b9f wrote.
