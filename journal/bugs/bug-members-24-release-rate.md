# members-24: the documented rate of releases was wrong

Found by an independent tester (a model) of membership, on real processes.

**Symptom.** Two of 9 validators were released 5 epochs apart after the first had returned. The docs allowed one in 8 epochs.

**Cause.** `countAbsentees` bounds how many validators are excluded at once, not the rate. One that is seated again no longer counts.

**Fix.** The sentence in docs/operations.md now states that bound. The code is unchanged, so there is no new test, and the tester's script still checks the old sentence.
