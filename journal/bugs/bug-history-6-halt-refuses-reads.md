# history-6: the commands could not read a halted network

Found by an independent tester (a model) of clients' histories. The fix of [N31](bug-n31-frozen-epoch.md) caused it.

**Symptom.** With 6 of 8 validators killed, `balance`, `history`, `audit` and `reputation` failed as `behind`, although the manual said that the survivors answer reads.

**Cause.** A client takes an old root block only if over a third of the root confirm the halt. Fewer survivors look the same as cut-off nodes, and the commands had no way to accept their state.

**Fix.** The error names `--accept-frozen`, or `acceptFrozen` in TypeScript, and the manual says so. The default stays a refusal, because the other choice is N31's stale answer.

**Test.** "a halted network answers only a caller that accepts a frozen state" runs the commands and both clients.
