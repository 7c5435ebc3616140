# limits10-4: after 8 slot moves, none starts for the rest of a 30-minute epoch

- **Found by** an independent tester (a model), on real processes with production's epochs and no fault.
- **Symptom.** A hot spot shifted several times. After 8 moves, the hot shard kept its slots until the epoch ended. A new or retiring shard has the same budget, so balancing a third shard, which takes 11 to 13 moves, needed two epochs (computed).
- **Cause.** `max_epoch_moves` was chosen with epochs of 30 s, and did not follow when production's became 60 times as long.
- **Fix (version 5).** The budget is renewed every 16 load windows, or 64 s, within an epoch. Shorter epochs are unchanged, and so are the measurements made with them. No state is added.
- **Cost.** A leader that reports false loads can cause 8 moves in 64 s, instead of 8 in 30 minutes. Each freezes its slots for at most 12 root blocks (K16), and a slot that has moved stays for 256 s.
- **Test.** `TestMovesContinueThroughoutALongEpoch`, which also pins version 4.
