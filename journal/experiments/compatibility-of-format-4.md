# Compatibility of format 4

The question was whether data and programs of the released formats work with format 4. Every old file came from the released executables: b4ee068, b671b9f and eb550a5 for formats 1, 2 and 3.

## Migrations

Each release ran 8 validators in 2 committees with a fee, and a gateway. It made two payments with proofs, one of them from a checkpoint, and a payout. Two more payments were interrupted with
exit code 3: one executed afterwards, and the other never did. Then all validators were killed, and the build of 71638268 ran `migrate` and `cluster up`.

| Data | Checks | Failures |
|---|---|---|
| Format 1 | 33 | 0 |
| Format 2 | 37 | 0 |
| Format 3 | 37 | 0 |
| Each of them, after 200 idle seconds before the stop | The same | 0 |
| Format 1, migrated by b671b9f and then by eb550a5, with payments in each network | 78 | 0 |

| Subject | What was checked |
|---|---|
| Before the migration | `cluster up` and `pay` refuse the old genesis, and name the step |
| Balances | Each is carried, and `audit` passes |
| Proofs | They verify with the old and the new genesis, or their checkpoint, and fail for another amount. From format 2 on, an old record yields a new proof. |
| Records | A repeated payment or payout pays nothing. Each interrupted payment is paid once after two repetitions. A payout with an added row pays only that row. |
| Histories | `ledger history` lists the events that the old gateway served, and the payer's events explain its balance. The new history opens with the carried balance. |
| Checkpoints and cursors | They are refused, with the next step |

A payout with an added row stops until `--resume`, except after format 1, where it pays that row at once. These runs did not use `ledger export` and `ledger import` as separate commands.

## The documents of eb550a5

One script followed them with both builds, eb550a5 and 8715f8df. Its 66 steps cover the commands of the payer, merchant, operator and testing pages, and the JSON calls at a validator and a gateway. They also run
the clients' examples, most calls in their tables, and the old `pay-per-request` example. It compared exit codes, printed values, 473 JSON key paths and 33 metric names.
The help texts were compared too: all 49 commands and 343 flags remain, and only the defaults of `pay --timeout` and, above 400 validators, `--round` differ.

| Difference | Upgrade step |
|---|---|
| `Submit` refuses a transfer with `valid_until_ms` | In the changelog |
| `signTransfer` without `maxCharge` gives a `ChargeError` on a network with a fee | In the changelog |
| A TypeScript event has no `newPayeeCount` | In the changelog |
| `reputation` has no `excused_samples`, `interrupted_terms` or `penalty_end_epoch` | In the changelog |
| A JSON event has no `body_proof` or `valid_until_ms`. By the `.proto` file, a segment has `debits` instead of `results`. | It was missing, and is now there |

Each follows from a new rule or encoding, so none was reverted. Not run: the installation with systemd, clusters on several machines, and the 1,000-validator benchmark.
The founding of a network, restores and the move with separate operators are covered by [the reproduction scripts](old-reproductions.md), which also found three regressions.
