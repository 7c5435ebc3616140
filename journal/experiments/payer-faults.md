# Payments and payouts under faults

`payer-faults.py SALVORA SEED` runs 200 orders of three payers against four validators: payments with a named record,
payments with a default record, and payouts of 270 rows. Commands overlap, name the key and the record through copies
and symbolic links, and get SIGKILL, SIGTERM, a file size limit, or errors in one of nine system calls. Not every fault
takes effect: a command can end before its signal or its failing call. The script compares exit codes, outcomes files and
final balances with the ledger.

| Program | Seed | Payment commands | Payout commands | Failed checks |
|---|---|---|---|---|
| b671b9f | 1 | 897 | 360 | 3,780 |
| With the payer's lock and index | 1 | 900 | 360 | 0 |
| With the payer's lock and index | 2 | 923 | 360 | 0 |

## Upgrades

Once for each of b4ee068 and b671b9f, that program was interrupted in a default payment, a named payment, and two payouts
of 1,024 rows. After `salvora migrate`, the new program finished all four, and each payee had exactly its amount.

## A changed test

`TestMerchantCommands/ambiguous_payouts_stop` read 300 instead of 307 in 1 of 20 runs under load. It read the balance
right after a payout, which promises only `committed`. It now makes a settled payment to that payee first, and still
requires the exact balance.
