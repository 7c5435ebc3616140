# operator-34: `migrate` dropped a cluster's released validator

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The new genesis kept the validator's bond, but its keys stayed in `predecessors/`, and `cluster up` never started it.

**Cause.** A cluster's validators were only the seated ones of its genesis.

**Fix.** `migrate` and the cluster commands include the released ones too. Trailing ones of other machines are left out, because they are probably stopped.

**Test.** `TestClusterKeepsItsReleasedValidatorOverTwoMoves` fails without the fix.
