# A payout's version is in the ledger

## Problem

The ledger showed which rows a payout had paid. Which file was current, whether it had finished and when its transfers expired were in the journal,
timed by the local clock. Testers (models) paid an invoice twice with a replaced file, with a slow clock, and with a lost journal.

## Design

Before its first row, a payout commits a *marker*: 1 unit from the payer to itself. No rule or encoding changes.

| Field | Contents | Purpose |
|---|---|---|
| Id | `payout`, the payout's tag, a number from 0 | The ledger admits one successor of each marker, so concurrent runs agree on the current file |
| Reference | 7 bytes of the rows' hash | Any machine sees whether its file is current |
| | 5 bytes that identify its *lineage*: a file and its corrections | A name has one lineage. Each unrelated file without a name has its own. |
| | The number of committed rows that finishes the payout, and 2 bytes of their checksum | Any machine sees whether it is finished. A row of d197c9fd, which obeys no marker, changes the checksum. |
| | Whether it replaces an unfinished version | Its block time starts the wait |
| | In such a marker, the number of committed rows that its signer had read, instead of the final number | A later payment that the correction lacks stays a conflict, also one just before the marker |

Each row is an order with `CanceledBy` set to the next marker's id. A payer signs only with an anchor before which it knows every debit. So a run that
has not seen the next marker has an anchor of at most that marker's block time, however long it was suspended, whatever its clock and its node.
After 60 s of block time, no row of the old file can execute. The correction then plans again, and commits a second marker with the final count.

## Invariants

**A run signs a row only if its file accounts for every transfer of its payout that has executed or still can.** Such a transfer has the id of one of the file's rows, or has provably expired.
The ledger executes an id once, so the payout's payments are always rows of one file, each paid once. An invoice that each file lists once is therefore paid once, whichever cells were edited.

A file may omit a paid row only if it has nothing to pay, if an earlier file had both that row and all of its own, or with `--new`. The first two cannot replace an invoice, and the third says so.
Rule 1 below covers the transfers that can still execute, and rule 6 those that have. The others decide which transfers are the payout's, which a name does by itself.
Every [open case](#what-stays-open) with a second payment is one in which nothing that the command can read links two files to one payout.

1. **One file signs.** All files without a name count as one name here. A row is signed only under the name's latest marker, and no marker permits rows while those of another file can execute.
2. **A row has one owner:** the lineage of the last marker before it that permits rows, unless that file was already finished.
3. **A marker changes only the lineage that it states.** The current file, the progress, the charge and the late payments of a lineage follow from its own markers and rows.
4. **A file joins a lineage that has paid rows only by evidence:** its own marker or journal entry, or `--resume` with a common row or that lineage's path. [An ambiguous correction](../../docs/payers.md#files-without-a-name) is refused.
5. **Missing evidence finishes nothing.** The journal only adds reasons to stop. An entry replaces the wait for another payout only while it has that payout's rows.
6. **A correction lists every paid row of its lineage.** When a row was paid [says nothing](../bugs/bug-unrecognized-correction.md) of whether the user knew. Time decides only where the ledger has no owner for a row (d197c9fd without a name, unless the journal lists it), and under `--new`.
   There, a correction that sees a late payment commits its marker before it reports that. Until it has one, its journal entry states its lineage and the last debit that it had read. Only a marker ends that, [and no success of another run](../bugs/bug-review9-correction-loses-its-conflict.md).

A lineage's id is a hash of its first marker's id. One that continues a file of d197c9fd takes the hash of a paid row's id instead, which the replaced file has too.

## Options

| Option | Result |
|---|---|
| One marker for a correction too | Its count is wrong if a row of the old file executes during the wait |
| A marker at the end instead of a count | A second fee for every payout, and a crash before it leaves a paid payout unfinished |
| Markers under the payout's own tag | d197c9fd takes them for paid rows that the file lacks. Under their own prefix it ignores them, and can repeat a payout that has one. |
| The first row as the marker, to save the fee | Its id must be equal for all files to conflict, and its reference is the user's. Nothing is left for the hash. |
| Leave the marker's fee out of `--max-charge` | Exact limits would keep working, but the ledger would charge more than the limit |
| Let a file without a name replace an unfinished one | It cancels an unrelated run, and hides that the first is unfinished. It waits while the other has new debits. |
| A flag for "separate file" instead of a lineage's id | The second design. A correction had to finish all files, which [paid rows twice](../bugs/bug-unnamed-correction-finishes-other-files.md). |
| Derive a name from the first file, with its own markers and row ids | By reading: no turns, but an edit with nothing paid looks like an unrelated file, so edited-payout returns. Rows of d197c9fd would also change their ids. |
| Stop a file without a name while another is unfinished | The first design. One abandoned file blocked all later ones. |
| Let the ledger decide whether a journal entry is finished | The first design. It [paid rows twice](../bugs/bug-payouts6-1-ledger-overrides-journal.md). |
| Withdraw the marker of a run that stops | One more fee beyond `--max-charge`, and a crash skips it. The other debits show that such a payout can never begin. |
| Prove `unpaid` by a marker | A command that is refused for its cost would cancel another machine's run. It waits 62 s instead. |

A rejected marker counts, because its debit has the same id and reference. Markers survive a move to a new genesis like any debit.

I first let `--resume` accept every payment that the file lacks. But the wrong payee's pending row can execute during the wait, and the correction then pays the
right one too. I then let a second `--resume` accept it, but that is also how an interrupted correction is repeated. Such a payment is now a conflict until the file has its row.

The journal keeps what 32 bytes cannot: the file's path, which differs between machines, and the digests of unpaid rows. Both only catch a mistaken name.
It only adds reasons to stop: an entry counts until a command with that journal has reported success.
For a payout of d197c9fd, which has no marker, the journal's entries decide until the first marker. Without them, a payout with debits is treated as an
unfinished version with other rows, and waits once. That release obeys no marker, so the wait needs none, unless the file is a correction or `--timeout` is too short.

## What stays open

- A file that is cut inside its last amount equals a file without a final line break, which is valid CSV. Refusing that would refuse ordinary files.
  The complete file then gives a conflict for that row, so nothing is paid twice.
- `1,2500` under `to,amount,reference` is the amount 1 with the reference 2500, and no grouping of digits reads it otherwise.
- The repetition of a single payment without a name and without its journal equals a second payment. A marker could not say whether the user saw the first result.
- A file without a name and with `--resume` is a new payout if it has no row of another, and that has reported success. Scripts reuse the flag and the path.

For each bug below, two histories give the command the same arguments, journal and debits. One requires a result that the other forbids.

| Id | In one history | In the other | Why they look equal |
|---|---|---|---|
| correction-before-its-marker | A file without a name has paid Bob. With `--resume` and no journal, an unrelated file must pay Carol, as it does with d197c9fd. | That file is the correction of Bob's row, and its first run stopped before its marker | That run left nothing in the ledger, and the files have no name or row in common. With d197c9fd's rows, a common row does not help: the ledger does not say which of them were of one file. |
| correction-without-resume | A script reuses the path of an interrupted file that has paid Bob, and must pay Carol, as it does with d197c9fd | That file is the correction of Bob's row, without `--resume` | The files have only the path in common. [A common unpaid row](../bugs/bug-payouts11-3-correction-without-resume.md) in the journal stops the run. |
| omitted-row-refused | A named file of d197c9fd has paid Alice. Another machine must pay its rest, which is Bob's row. | Bob is the corrected payee of Alice's row | That release left no hash of the file in the ledger. [The other cases](../bugs/bug-payouts11-5-omitted-rows-refused.md) need the journal's rows too. |
| two-releases-without-a-name | A file has paid Dave, and a correction with only that row must cancel the others | d197c9fd has paid Dave for another file, whose repetition must cancel nothing | Both releases must use the same ids, and 32 bytes cannot list a file's rows. A paid row that the second file lacks tells them apart, unless `--new` accepts it. |
| created-at-other-name | March has finished, and April must pay the same rows | March is unfinished, and April is a mistaken name for it | Without March's marker, no source says which rows finish it. To stop whenever debits are missing would refuse every use of `--created-at`. |
| other-payout-name | An abandoned payout has other rows, and the new one must pay | A stalled payout has one of its rows, and signs it again | A transfer leaves no trace before it executes. The marker's hash confirms a guess of the whole file, but no single row. |
| refusal-beside-running-command | No other command runs, and a refusal must exit with 1 | Another machine's transfers are lost, and it signs again later | The other command has reached no node, so no wait tells them apart |

The last two have a fix that reads nothing more, and instead cancels the other command. I have built neither.

- A payout could cancel all unfinished payouts of other names, as files without a name do. Each marker would have to stop every running payout of the key, also one with `--idempotency-key`.
  Two unrelated payouts in one stall would then cancel each other in turn, for two fees and 60 s each time, beyond any exact `--max-charge`.
- Only a debit can cancel a single payment, and the refused command may not or cannot pay for one. It would also use up the name. A limit on signing again would break long timeouts, and add to the 62 s.

## Costs

Measured on 4 shared cores that also ran 8 validators in 2 committees, alternating three times.

| Command | d197c9fd | With markers |
|---|---|---|
| A named payment, median of 10 | 0.25, 0.25, 0.27 s | 0.26, 0.24, 0.38 s |
| A payout of 2 rows, median of 5 | 0.25, 0.26, 0.50 s | 0.50, 0.49, 0.73 s |
| 100,000 rows to 200 payees, with `--outcomes` | 9.4, 12.4, 14.6 s | 10.9, 13.1, 13.5 s |
| The same again, all paid | 1.5, 1.9, 2.5 s | 2.5, 2.6, 2.5 s |

A payout takes one more commit and one more fee. A repetition also rewrites the earlier outcomes before it starts.

Measured again with lineages and a file without a name, on 4 shared cores that also ran 4 validators in 1 committee. The parentheses have the command's CPU time.

| Command | d197c9fd | With lineages |
|---|---|---|
| A named payment, median of 10 | 0.25, 0.25, 0.25 s | 0.28, 0.26, 0.25 s |
| 100,000 rows to 200 payees, with `--outcomes` | 13.8, 13.1, 12.5 s (8.0, 8.3, 7.7 s) | 14.7, 14.6, 13.7 s (8.6, 7.9, 8.5 s) |
| The same again, all paid | 2.4, 3.0, 2.6 s (1.8, 1.9, 1.8 s) | 3.4, 4.7, 3.1 s (2.6, 2.4, 2.4 s) |

## Checks

`TestS7EditedKilledAndOverlappingRunsPayEachInvoiceOnce` runs 300 seeds against a model of the ledger: 10 runs of 3 files each, with kills, suspensions, lost requests
and journals, nodes up to 10 s behind and clocks up to 90 s wrong. Its first version passed without `CanceledBy` and with half the wait, because few seeds had an edited row in flight.
With the edits and losses on the same rows, it fails for each of the two.

`TestS7InterleavedPayoutsDoNotAffectEachOther` has the same faults, and 30 runs of three payouts without a name and two with one: first files, corrections, replaced files and mistaken names.
Its oracle knows each invoice and no lineage. It also fails for a refusal or a charge that another payout has caused. `-payout-seeds` sets the number of seeds.

`TestS7PayoutsBesideUnrelatedAndUnmarkedFilesPayEachInvoiceOnce` runs that model with [the runs that it lacked](../bugs/bug-payers8-payouts-beside-other-files.md). It checks no refusals or charges, because an unrelated file may replace an unpaid one there.

`TestS7CorrectionsWithoutKnowledgeOfPaymentsPayEachInvoiceOnce` runs both models with a user who [does not know what is paid](../bugs/bug-unrecognized-correction.md#tests).
