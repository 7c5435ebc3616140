# members-22: one member's bodies with equal ids got weak honest leaders voted out

**Found by** an independent tester (a model) of membership. It is a regression of the fix of cheaters-8.

**Symptom.** One of 7 members forwarded 16,000 bodies with one id every 250 ms. Honest leaders with 0.15 cores lost 1-3 terms in 42 s to `fault`
votes ("a block has a stale root height"). No trust or payment was lost.

**Cause.** `Build` took replacements until the block was full or the queue was empty, so one block could verify the whole queue on the loop.

**Fix.** Members accept any transfer of a payer. `TakeReplacements` now returns one transfer for each payer that has none in the block, and verifies
only those payers' transfers. The other bodies stay queued, and later blocks drop the decided ones before verification. No consensus rule changes.

**Rejected on paper.** A limit on the verifications of one block leaves other payers behind a block that is not full, which is cheaters-8 again.
Dropping equal ids on arrival misses a payer that can pay only one fee.

**Cost.** A payer's transfer behind its own excluded bodies waits for a later block.

**Test.** `TestL4ReplacementsSkipTheBacklogOfAPayerInTheBlock` fails without the fix. The tester's script counted 2 such terms before the fix (one run),
and none after it (three runs). The script of cheaters-8 still passes (one run).

**Limits.** One block can still verify much of the queue if a flood mixes inadmissible transfers with one admissible transfer for each
batch ([load-7](bug-load-7-inadmissible-flood-deposes-leaders.md)), or if the block's own credits exclude every transfer of the flooding payer (read, not run).

**Distinct ids.** The tester also saw such terms in 1 of 2 runs with distinct ids, where each body executes and pays a fee. This fix does not address
that load. Three runs after it had no such term; in one, 5 members voted that a leader was `slow`.
