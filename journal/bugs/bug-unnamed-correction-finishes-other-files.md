# A correction without a name finished every other file

A lead of an independent tester (a model), by reading. It has the cause of [clients7-6 and -7](bug-clients7-unnamed-payouts.md).

**Symptom.** One file without a name was half paid, and another was corrected with `--resume`. The first then paid its paid rows again under a name, with or without the journal.
So did a half-paid file whose path an unrelated file had reused. The new seeded test also found that a half-paid file was refused on a machine whose journal had only other files.

**Cause.** A marker said only whether its file was separate. A correction joined the latest lineage and finished all, and three patches had each added exceptions to that.

**Fix.** Each marker [states its lineage](../decisions/payout-markers.md#invariants), which the run selects once from evidence. An ambiguous correction is refused.
The flag, suspended files and the search for ranges of replacement markers are gone. No release has written the old markers.

**Cost.** `--resume` of a file that has nothing in common with any other stops while a partly paid file is unfinished; d197c9fd paid it. A correction now waits for its turn behind
an unrelated file, which it used to cancel. The first `--resume` of a paid file of d197c9fd can cost a marker. A marker has 9 bytes of the rows' hash instead of 14.

**Tests.** `TestCorrectionFinishesNoOtherFile` paid 20 instead of 10 before the fix. `TestS7InterleavedPayoutsDoNotAffectEachOther` failed for 60 of 100 seeds (measured).
Its seed 750 found that a lagging node made a finished file of d197c9fd look replaced (`TestFinishedUnmarkedFileIsNotReplacedForALaggingNode`). The others are in `unnamed_test.go`.
