# cheaters-11: one faulty leader still suspends validators if rounds are long

- **Found by** an independent tester (a model) of cheating validators, on real processes, in [the fix for cheaters-10](bug-cheaters-10-fast-blocks-suspend-validators.md).
- **Symptom.** With rounds of 500 ms, 11 of 11 faulty runs suspended the validators. The root stalled for 2.4-2.5 s if the cheater was a witness too, and for 2.9 s with rounds of 1 s. No transfer was lost or expired.
- **Cause.** Pacing bounds notarize votes, but the suspension counts final blocks. A leader that finalizes three at once gains three more rounds. With rounds of 1 s, the tenth of a round that pacing allows per block is enough.
- **Attempts.** The two forms of pacing under cheaters-10.
- **Fix.** Votes follow [the clock's rate](bug-cheaters-10-fast-blocks-suspend-validators.md). Withheld finalizations span rounds, so the threshold of a suspension, and with it the wait of a replacement process, is now 1.5 s plus 6 rounds, and at least 3 s.
- **Test.** `TestFastBlocksWithRoundsOfOneSecondSuspendNoMember` and `TestWithheldFinalizationsWithRoundsOfOneSecondSuspendNoMember`. The tester's script was not run again.
  The test's first form showed nothing: with timestamps that were six rounds old, the members nullified the run after one block. It now requires that the fast run yields blocks.
