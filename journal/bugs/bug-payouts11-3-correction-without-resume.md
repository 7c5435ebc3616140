# A correction without a name or `--resume` paid both payees

Found by an independent tester (a model). d197c9fd pays both too.

**Symptom.** The only paid row of an interrupted file got a new payee. The command paid that payee and exited with 0, although the docs promised a stop.

**Cause.** Without `--resume`, only a common paid row linked two files once a row was paid. The correction therefore began a new lineage.

**Fix.** `checkUndeclaredCorrection` stops a new file that shares a row with an unfinished journal entry, lacks one of its paid rows, and has an open row that it lacks.
It selects no lineage, so it can only add a stop. With `--resume`, the existing conflict follows.

**Cost.** An unrelated file that shares a row with a partly paid one needs `--new`.

**Test.** `TestNewPayeeBesideAnUnpaidRowNeedsResume` fails without the fix, for earlier files of both releases.

**Still open** (correction-without-resume). A correction without any common row [equals an unrelated file at a reused path](../decisions/payout-markers.md#what-stays-open),
which `TestReusedPathFinishesNoPartlyPaidFile` requires to be paid. The docs had said that a file without a paid row needs no `--resume`, but a pending row can be paid at any time.
They now require it for every correction. `TestNewPayeeWithoutACommonRowNeedsResume` is expected to fail.
