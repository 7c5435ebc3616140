# `pay` exited with 3 for a name that is not UTF-8

Found by an independent tester (a model).

**Symptom.** A Latin-1 name gave "It may be paid already" for good.

**Cause.** The invalid order was not marked as unpaid.

**Fix.** Such a name exits with 1, unless a record of an earlier release has it.

**Cost.** None.

**Tests.** "bad arguments change nothing" in `TestPayments`.
