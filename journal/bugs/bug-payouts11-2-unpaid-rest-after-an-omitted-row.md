# A payout's unpaid rest was paid twice after it omitted a paid row

Found by an independent tester (a model). d197c9fd pays twice too.

**Symptom.** A named payout continued without its paid row, and was interrupted. Another machine paid its exact unpaid rest without a name, and the payout then paid that again.

**Cause.** `isCompletedBy` hashes the rest together with every paid row of the lineage. The marker's hash lacks the rows that its file omits.

**Fix.** `matchesUnpaidRows` also tests whether the rows would give the marker's final count and checksum. Those cover every paid row, whichever the file lists.
A hash of the rows paid since the marker would miss a file that omits only some paid rows.

**Cost.** An unrelated file with as many rows as an unfinished payout has left stops with a probability of 1 in 65,536 (computed). `--new` pays it.

**Test.** `TestUnpaidRowsOfAFileThatOmitsPaidRowsStopAnotherName` fails without the fix.

**Still open** (other-payout-name, by reading). A correction's first marker has no final count, and a read without the older debits cannot reach it. Only the hash applies there.
