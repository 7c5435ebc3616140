# `salvora pay` on idempotency keys

## Problem

Only local files knew what was paid, so a payer who lost them paid again ([K3](../bugs/bug-k3-lost-record.md)). Each report had added a
file: two kinds of record, an index, its replicas, counts by path and by first transfer, and markers for finished payouts. Format 4
lets a client prove that none of an account's debits has a key. The question was how much of the old behavior survives without
trusted files, because most of it protected against the user's mistakes and not against crashes.

## A row's key

| Option | Result |
|---|---|
| Hash of the file and the line number | Any edit or reordering pays every row again |
| Hash of the name, payee, amount, reference and occurrence | An edited amount is a new row, and is paid |
| The same without the amount, as one hash | An edited amount is a conflict. But a spreadsheet that saves `0042` as `42` makes a new key, and nothing on the ledger connects the two. |
| Normalize the reference before hashing | Covers leading zeros, and not `1.23457E+16` or `2-Jan` |
| **6 bytes from the name, 9 from the payee, reference and occurrence, and 1 for the attempt** | Chosen |

With the prefix, the debits list what a payout has paid. An open row whose payee has a debit that no row matches is a conflict, which
covers amounts and references with one rule and no local state. The middle part does not depend on the name, so a payout without
a name also sees that another has paid its rows. By calculation, two of 100,000 rows collide with a chance of 1e-12; the second then
takes the next occurrence. Two of 1,000 names collide with a chance of 2e-9.

My first numbering of occurrences was by line. Rows that differ only in their amounts then swap keys when the file is sorted, and
conflict. Numbering by amount fixed that, but an added smaller row took the key of a paid one. Now paid rows are matched by their
contents first, and the open ones take the unused occurrences in the order of their amounts. Runs that have seen different subsets
of the debits agree on every key, and `TestS7FaultsAndStaleReadsPayEveryRowOnce` checks that with 100 seeds.

A rejection is final for a key. The attempt byte counts the row's rejected debits, so a new attempt needs the proof of the last.
A single payment has no attempts: its caller has been told `rejected`, and may have paid otherwise.

## What the ledger cannot know

[Markers](payout-markers.md) have since moved the version of a payout into the ledger, and replaced the heartbeat.

| Mistake | Why | What catches it |
|---|---|---|
| An interrupted payment without a name is repeated | It equals a second payment | A locked marker file. It is in both the key's and the configuration directory: with one, either a container or a copied key lost the protection that they had. |
| Next month's file is run under this month's name | It equals a repetition | The journal's file name and hash of the rows |
| Rows of an unfinished payout are run under another name | Its unpaid rows have no debits | The journal's digests of its rows. I first compared only its debits and its whole hash; a reviewer (a model) paid a suspended payout's last row twice. |
| A row is edited while its transfer is in flight | It has no debit yet | The run's lock and heartbeat, and a wait until block time is 61 s later |
| A payout's record from before format 4 is deleted | Its transfers have no keys | One bit in the keys of the rows that continued it. A payout that had finished before the upgrade has no such row. |

I expected an edit in flight to need the signed transfers in the journal, as before. A time bound is enough, and costs one `utimes` a second.
My first bound used the heartbeat and the clock alone. A suspended run, and a halt of the root, each outlasted it and paid an edited row twice.
A waiting period for every run without a journal would close it fully, but would add a minute to each first payout.

## What `--record` names

A resolved absolute path as the key keeps the old meaning, but pays again from another directory. The base name merges
`17/payment.json` with `18/payment.json`. The typed path pays again for `./a` and `/home/x/a`. The key is the cleaned path. The cost is an upgrade step: one relative name in two
directories is now one payment. That errs toward paying once, and `pay` says so.

At first the journal mapped each resolved location to the first name that it had. An independent tester (a model) showed that
one unchanged command then paid twice once the journal was lost. A disposable file may stop a command, but must never choose its key.

## A refusal is not a failure

The same tester got exit code 1 and `unpaid` for transfers in flight, by repeating a command without its `--max-charge`. I had
thought of that case and judged it too narrow. A command that may sign now leaves a marker under its name, and a refusal
beside such a marker is exit code 3. The tester also paid one name both with and without `--file`; each mode now looks for the other's ids.

## Charges

`--max-charge` bounds a payout's sum. If each of k small rows to a new payee signed for the account price, the bound would be k prices.
So the largest row of each new payee settles first, and the others sign for the fee alone. The tester got two prices signed
by reordering equal amounts; the key now breaks that tie, and a run waits for a paid row of a new payee instead of pricing another.

## Checks on real processes

One run at full size paid 1,000 orders and 100,000 rows from three directories, with 1,869 kills, 261 deletions of all state, 252 rollbacks
and a move of the payer's slot. Each was paid once, by the gateway's debits and by the payees' balances. Repeating all of them after 180 s added
no debit. With the archive hidden and a gateway that dropped one group of each page, every command exited with code 3.

That repetition took 24 minutes on 4 cores, for 3,000 commands and the killed ones. Every third batch had lost its journal of 102,857 debits.
A payer with that many debits should state `--created-at`.

Clusters of all three releases were killed with a named and an unnamed payout a third done, and two interrupted payments. After the
migration, each continued to the exact balances. v0.1.0 has no index, so there a different name paid the rows again.

## Costs

Measured on 4 cores of a shared machine, which also ran the 8 validators in 2 committees. The first five rows alternated three times.

| Command | eb550a5 | Now |
|---|---|---|
| 5,000 rows | 10.0-10.5 s (490 rows/s) | 1.0-1.2 s |
| 100,000 rows to 20,000 payees | 205 s (extrapolated) | 11.2-12.8 s (7,800-8,900 rows/s) |
| The same again, all paid | | 1.6-2.0 s; 2.6 s without the journal (one run) |
| CPU of a named payment after 5,000 debits | 18-41 ms | 22-28 ms |
| The same after 100,000 debits | | 174-274 ms, and 25 MB of journal |
| 100,000 rows to 20,000 existing payees, with an account price (one run) | | 16.3 s |
| 20,000 rows to as many new payees, with an account price (one run) | | 30.4 s |

The gain is from 4,096 rows in flight instead of groups of 128, each of which waited for an fsync and its slowest row.
New payees are the slow case. I guessed that the wait for settlement was the cause, and dropped it for payees with one row: 34.1 s
became 30.4 s. Each is still read twice, for the plan and before the signature, and the command uses 0.75 ms of CPU for each.

Reading the journal takes time in proportion to the account's debits, and nothing compacts it. I let a payment with a generated name
only append to it, which saved 0.25 s for each 100,000 debits. That broke the rule that each writer has checked the earlier records
against the live chain: after a revert, the tester got `settled` for an undone payment. Every payment now reads the journal.
