# operator-17: reverted clocks brought back the fork of operator-15

- **Found by** an independent tester (a model) of restores, on real processes.
- **Symptom.** With the clocks 10 s behind, the next root finalized a second chain, and a settled payment was lost.
- **Cause.** The first fix for operator-15 took a closing block with a timestamp after the start for a new one.
- **Fix and test.** Those of [operator-15](bug-operator-15-next-root-skips-head-check.md), which now reads no clock. [One rule for members](bug-root-4-replayed-blocks-skip-head-check.md) did, until [a head check](bug-operator-20-abandoned-filler.md#fix) replaced it.
