# N30: a payout reported wrong outcomes

Found by an independent tester (a model) of the payer's commands.

## Symptom

A run that stopped because another record had paid its rows replaced the outcomes file with `unpaid` rows
(`outcomes-unpaid-for-paid-rows.sh`). Another file with equal rows and the same `--record` paid nothing and exited with 0
(`payout-other-file-named-record.sh`).

## Cause

The report used only the run's own record, and the file was truncated at the start. `--record` turned off the check of the
file's name.

## Fix

Rows in doubt are `unknown`. The outcomes file is truncated only before the first transfer is signed or when there is a
report to write, and a refused run writes none. Only `--resume` accepts another file, so it may now be combined with `--new`.

## Cost

A moved CSV file needs `--resume` with a named record too. The migration test passes it, because its fixtures are extracted
at a new path.

## Tests

`TestMerchantCommands/ambiguous_payouts_stop`, `TestOverlappingRunsPayEachRowOnce`.
