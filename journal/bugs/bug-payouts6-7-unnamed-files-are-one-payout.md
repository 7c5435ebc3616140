# Files without a name blocked each other and shared one charge (payouts6-7, -12)

Found by an independent tester (a model).

**Symptom.** An abandoned file stopped every unrelated one (a regression). `--max-charge` and `Charge:` counted all earlier files.

**Cause.** They share one tag, and the markers did not say where one file ends.

**Fix.** A marker states whether its file is separate. The debits thus divide into lineages, each with its own progress and charge. An abandoned file stays unfinished, and can continue.

**Cost.** After an abandoned file, the next takes two markers, and waits 60 to 120 s, where d197c9fd waited up to 61 s.

**Tests.** `TestAbandonedFileWithoutANameBlocksNoOtherAndStaysUnfinished`, `TestFileWithoutANameReplacesTheUnfinishedOneAtItsPath`, `TestMaxChargeOfAFileWithoutANameCountsNoOtherFile`.
