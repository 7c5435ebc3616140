# Which ways to pay twice or lose funds are bugs

The guarantees listed 14 such cases without saying which could be fixed. I read the code behind those that pay twice. For the others I checked only which assumption they exclude.

| Case | Kind | Reason |
|---|---|---|
| A payout is edited while its transfers are in flight, and repeated without its journal | **Bug** (edited-payout), since fixed by [markers](payout-markers.md) | See below |
| A new transfer after `unknown`, or an unnamed payment repeated without its journal | Caller's intent | Nothing distinguishes it from a second payment that is meant |
| A raw id is signed again with a later anchor | The API's contract | Refusing it takes [unbounded state](../bugs/bug-k5-reused-id.md#what-cannot-be-fixed). Orders close it. |
| A creation time after the first attempt | Caller's false statement | Its purpose is to skip the older debits. A debit that the journal has is still found, whatever its time. |
| A command from before format 4, without its files | Lost input | Those transfers have random ids, so only the files link them to the command |
| An outcome or event after the retention, or after a move without the archive | Retention | The answer is `unknown` or `pruned`, never wrong |
| Lost keys, vouchers of a stopped server, an undetected second process, an old network that runs again | Excluded assumptions | |

## edited-payout

A row's id depends on its payee, its reference and its occurrence. An edited reference gives a new id, and a transfer in flight has no debit yet that would show the edit.
`TestReferenceEditedInFlightWithoutAJournalPaysOnce` was expected to fail. The last of these options has since been [built](payout-markers.md):

| Option | Objection |
|---|---|
| Leave the reference out of the id | An edit then conflicts in the ledger. But a row that is added for the same payee shifts the occurrences, so two overlapping runs can pay an unchanged row under two ids. |
| Wait 61 s whenever the journal does not know the payout | Every first run waits |
| Wait only if the payout has a debit of the last 61 s | It misses a run of which nothing has executed, and delays every overlapping run of an equal file |
| Register the file's hash in the ledger before the first row | It closes the case, but needs a transfer that pays nobody, with its own fee |
