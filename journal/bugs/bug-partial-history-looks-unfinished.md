# A finished payout looked unfinished in a partial history

A lead of an independent tester (a model), by reading. I confirmed it in a test.

**Symptom.** A payout with `--record` and `--created-at` stopped at the rows of a finished one, if the payer's older debits were unavailable. Nothing was paid twice.
It lasted until the other's marker had left the 23 hours that such a run reads, or for good if `--created-at` was before that marker.

**Cause.** A marker counts the paid rows of its name from the first, and all files without a name share that count. A reader that lacks the first rows never reaches it.

**Fix.** If the first marker is missing, a lineage is also finished when its paid rows have the hash in its marker.

**What stays.** A correction whose own earlier rows are unavailable cannot be proved finished. It stops an equal row as before, and the message names `--new`.

**Cost.** One hash of the paid rows for each such lineage.

**Test.** `TestPartialHistoryShowsWhetherAPayoutIsFinished`, which fails without the fix.
