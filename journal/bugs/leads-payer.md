# Leads about payments and moves

Independent testers (models) read these in the code, or saw them once.

| Lead | Result | Evidence |
|---|---|---|
| `1,250 eur` in a CSV file pays 1 | Reproduced and fixed. Only symbols and upper-case codes counted as units. Any text now does, and `25,50 eur` is refused too. | `TestReadRowsNamesTheCauseOfAnError`. Of about 180 generated variants of three payout files, none gave another amount. |
| A malformed record of v0.1.0 stops every new payment | Reproduced and fixed. A record whose signed transfer is still readable stops only an equal payment. Any other may hold any payment, so it still stops all, and the error names the file and `--new`. | `TestDamagedDefaultRecordOfFormat1StopsOnlyThePaymentsThatItMayHold` |
| `pay --proof` fails across a move | Reproduced and fixed | [N17](bug-n17-last-payments-before-a-move.md) |
| A recorded result prints read tokens of the old network | Reproduced and fixed: they are dropped | `TestRecordedResultOfAPredecessorHasNoReadTokens` |
| A move drops live exiting validators and keeps dead ones | Reproduced in a unit test and fixed. On 12 real validators, the new network granted a carried exit and refunded the bond. | [N41](bug-n41-membership-in-a-move.md) |
| `--root-height` counts empty directories | Reproduced and fixed | [N18](bug-n18-migrate-epoch-markers.md) |
| An empty `--record` skips the checks for abandoned payments | No longer happens. An empty value is refused, and an empty file gets the checks. | `TestPayments`, `TestAbandonedPaymentStopsAnEqualOne` |
| A flag error exits with 1 although the record is paid | No longer happens: the exit code is 3 | `TestPayments` |
| `--url ""` falls back to the genesis | No longer happens: it is refused | `TestPayments` |
| A payout's search stops at a gateway's first gap | Reproduced and fixed | [Its entry](bug-payer-1-history-search-gap.md) |
| `migrate` reads only the founders' data, although later validators can have gone on without them | Read in the code, and not reproduced on processes. It now refuses if the others are a quorum of the last root committee. | `TestClusterNeedsAnExportIfOtherValidatorsAreARootQuorum` tests that check alone. |
| A paid record gives exit code 1 with an outdated genesis | Reproduced in a unit test and fixed for `--record`: the same payment on an unlisted network gives 3. Default records and payouts have [their own entry](bug-move-3-outdated-genesis.md). | `TestRecordOfAnotherPaymentIsRefused` |
| A failed write of `--outcomes` gives exit code 0 | Reproduced and fixed: it gives 1, or the payout's own 3 | The payout test of `cmd/salvora/merchant_test.go` |
| A payout that an earlier release left unfinished is paid again under another name, if its record is lost before this release opens it | Open, as part of K3: no file says whether it had finished | [Its entry](bug-payer-4-lost-unfinished-payout.md) |
| A gateway's longer retention does not help `pay --record` after 25 hours | Not tried. The manual says that `salvora history` shows such a payment, and that only a payout reads a gateway. | |

## Rows that keep one reading

Under `to,amount,reference`, these pay the first cell with the second as the reference: `12,50` if no row is shorter, `1,2500` and
`1,250eur2`. Each is valid CSV with the header's field count, and amounts have no fractions. Refusing them would refuse short numeric references.

A cell of digits and a word, as in `120,101 Main St`, was accepted before and now needs quotes.

## Tests without their fixes

The tests of the move and of the process environment had not been seen failing. Each part of the fixes for K4, K8 (the move), N10,
N15 (clock and genesis time), N17, N18, N19, N21 (the configuration), N34, N35, N41, N53 and the TLS reload was therefore disabled alone.
In 32 of 33 checks, the test of that part failed. `TestValidatorRunsWithAClosedLog` passed, because its validator wrote to a `log_file`. It now writes
to the closed pipe, and fails without the fix.

The four tests of `internal/command/wallet` at b671b9f keep their cases. One assertion has changed: the record of an equal payment on another
network is still refused, but as unknown. The concurrent one is stricter: it no longer
accepts a failed call, and also runs without a shared index.

The command tests now pass `--genesis` to `pay`, `balance`, `verify`, `history`, `watch`, `audit`, `status`, `checkpoint`, `assignment` and `reputation`,
except where they test `--dir` itself. None needed another change.
