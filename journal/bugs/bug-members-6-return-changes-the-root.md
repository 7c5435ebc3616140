# A return after the freeze changed the next root committee

Found by reading the callers of `countAbsentees`, and reproduced on the root state machine. The fix of N40 caused it.

**Symptom.** A validator that had been released for over a window sent a heartbeat between the start of an epoch and its seed. The next assignment then differed
from the one that the opening state gives, which is what `assignment --verify` computes. A faulty root leader that knew the seed could have chosen among several root
committees by including such heartbeats, against S12. A root that holds every validator was not affected.

**Cause.** The number of absentees limits the exclusions from the root. The deal counted them when the seed arrived, and a heartbeat changes that count.

**Fix.** The closing block freezes the count with the scores. The deal's other inputs (seats, cohorts, scores and evidence) change only in closing blocks.

**Cost.** One integer in the root state.

**Test.** `TestS12ReturnAfterTheFreezeDoesNotChangeTheRoot` failed before.
