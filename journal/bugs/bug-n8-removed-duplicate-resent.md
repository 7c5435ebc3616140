# N8: the transfer of a removed duplicate row was resent

Found by an independent tester (a model) of the payer's commands.

## Symptom

One of two equal rows was paid, with both outcomes unknown. After one row was removed, `--resume` paid the payee again
(`payout-removed-duplicate-resent.sh`).

## Cause

The remaining row was matched with the first transfer, which was resent, although the second was the paid one.

## Fix

If an order has more transfers than rows, all of them are only awaited. The row gets a new one if all fail.

## Cost

Such a run waits up to 30 s for the expiry.

## Tests

`TestRemovedDuplicateIsNotResent`.
