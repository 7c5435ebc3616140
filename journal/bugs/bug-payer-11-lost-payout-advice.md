# payer-11: the advice for a lost payout was refused

Found by an independent tester (a model) of the payer's commands.

**Symptom.** The error of [payer-7](bug-payer-7-repeated-move-pays-twice.md) said to pay the lost rows from another file with `--new`. With the default record, that paid nothing and exited with 1.

**Cause and fix.** The step also needs a new `--record`. The error and the merchants' guide now say so.

**Test.** The tester ran the corrected step: it paid once, also when repeated. Only text changed, so there is no new test.
