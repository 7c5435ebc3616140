# A move seated released validators that it did not need

**Found by** an independent tester (a model) of the clients, as a lead on the fix of [operator-12](bug-operator-12-exit-blocks-a-move.md).

**Symptom.** The export of a production network with 42 seated and 22 released validators seated all 64. If the released ones are dead, the new network has no quorum.

**Cause.** `selectSeats` added released validators up to 64, although a genesis with predecessors no longer needs that many.

**Fix.** It stops at the first count that such a genesis accepts.

**Cost.** A released validator that runs again waits in the queue, as it would without a move.

**Test.** `TestReleasedValidatorsGetNoSeatsWhereTheSeatedOnesSuffice` fails without the fix. The case was not run on real processes.
