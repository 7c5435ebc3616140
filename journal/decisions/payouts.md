# Payouts that never pay twice

## Problem

The ledger executes a signed transfer at most once, but forgets its outcome about 90 s after it was signed. A payout file
is rerun hours later, often after a spreadsheet has saved it. Only the payer's machine can remember what was sent.

## Identifying a row

| Option | Fails when |
|---|---|
| A transfer id derived from the row, with no local state | The outcome is pruned: the id is free again and the row is paid twice |
| The file's hash and the line number | The file is sorted or saved again |
| A required unique reference | A spreadsheet turns `0042` into `42`, or `2027-03` into a date |
| Payee, amount and reference, counted as a multiset | The same, unless the leftover transfer is noticed |
| That multiset, and a stop if a leftover transfer has the payee of an unpaid row (chosen) | A paid row gets another payee, who is then paid once |

The first design kept the record beside the payout file. `payouts (1).csv` would then have been paid again in full, so the
default record is beside the key. That made next month's identical file look paid. The command cannot tell those two
cases apart, so a match across file names stops until `--record` decides.

A record that is found by the key file's path is missed by a copy of the key. One in the home directory, found by the
payer's address, is missed after `sudo` or in a new container. The record therefore stays beside the key, and the home
directory holds only a pointer to it: a file is paid twice only if both the key file and the home directory are others.

## Storing attempts

`storage.Log` truncates at the first damaged record. That is right for a validator, whose peers supply the rest, and here
it would turn one flipped bit into repeated payments. Each group of 128 transfers is instead one checksummed file that is
replaced atomically. Damage or a gap in the numbers stops the run. The loss of the newest files is not detectable.

One batch transfer for 256 rows would leave one unknown outcome instead of 128, but a batch has only one reference.

## Pruned outcomes

The payer's balance does not decide them, because credits arrive meanwhile. A gateway proves that a transfer executed, but
not that it did not. Such a row stays unknown, and the command stops.

Resending every unresolved transfer on a rerun looked harmless, since it cannot pay twice. It would pay the mistyped
amount that made the user kill the command. A transfer whose row is gone is therefore only awaited, without its signature.

## Checks

`TestS7PowerLossAtEachOperationPaysEveryRowOnce` cuts the power at each disk operation of a simulated filesystem.
`TestMerchantCommands` sends SIGKILL to the real command 12 times, 0 to 484 ms after it records a group, and shuffles and
reformats the 3,000 rows before each run.

## Ambiguous intent

At b4ee068, a relative `--record` from another directory, or none, started an empty record and paid every row again. A paid file that
was overwritten with the next month's rows and one more paid only the added row.

One central record with named payouts would resume by itself, but a `--record` directory must stay portable. So each record is entered
in an index of the payer, and a run compares its open rows with the other records. A different name is the documented way to pay again,
and still is; the same name elsewhere, no name, or an interrupted payout under any name stops. Each group stores a hash of the
file's orders, and a changed file with paid rows needs `--resume`. A file with equal orders cannot be told from a retry, even by its
modification time, since scripts regenerate files; that run says that it paid nothing.

`ADDRESS,1,250` under three columns is also a valid amount and reference. It is refused only when its row has more fields than another.

## Single payments without a named record

A `pay --to` that was killed or ended `unknown`, and was repeated unchanged, paid twice: its default record was a temporary file that no
later command read. Resuming an equal record automatically was rejected, because it would skip a second payment that was meant. So the
rerun stops. A lock on a marker file separates abandoned records from those of running commands; the record itself cannot hold the lock,
because each write replaces it. The check takes a shared lock, since two reruns with exclusive ones would take each other for the creator.
The printed `--record` had a second fault: after a finished command had deleted that file, passing it started a new payment. That now stops too.

## An older copy under another name

An independent check paid 44 of 300 rows twice with a truncated copy of a record. The index counted files by the record's path, and the
copy's path had no count. It now also counts them by the record's first transfer, which all copies share. A directory without any transfer
is still a new payout.
