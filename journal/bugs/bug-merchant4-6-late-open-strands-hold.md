# merchant4-6: a stall left a buyer's funds in a hold that it never used

**Found by** an independent tester (a model), at format 4.

**Symptom.** The open of a hold timed out in a stall of 4 s, and executed later. Each later request failed with `MaxHolds`.

**Cause.** The wallet offered a hold whose open was undecided. The seller refused it as `unusable_hold`, which a buyer takes as permanent.

**Fix.** A wallet submits the same open again until its outcome is proved, and counts only a hold that has opened. A seller answers 503 for an absent hold while its open can still execute, which also covers a lagging node.

**Cost.** A hold that is voided in its first minute gets 503 for the rest of that minute.

**Tests.** `TestWalletResolvesALateOpenBeforeItUsesTheHold`, the wallet's test in `paidserver.test.js`, and both tests of foreign vouchers.
