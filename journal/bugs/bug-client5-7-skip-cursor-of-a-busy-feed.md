# client5-7: the cursor that skips `pruned` never resumed a busy feed

- **Found by** an independent tester (a model).
- **Symptom:** at 800 payments/s, 6 attempts in a row ended with `pruned`, and none delivered an event.
- **Cause:** the cursor skipped exactly what was missing when the read began. The gateway had pruned more before the next read ended.
- **Fix:** a read from a cursor that skips a gap sums its events by age. If it fails too, its cursor also skips the oldest 1/16 of the backlog's time span plus twice the read's duration,
  and the error gives the count and the sum of those events. The sums are by age and not by position, because a stream delivers the shards without a gap first.
  If pruning interrupts the second read of a long backlog, the feed reads up to the proof once more, so that the error covers all that is missing. Go and TypeScript do the same.
- **Rejected:** a margin in the first error, or for less than a page of events, loses payments that a quiet account could still read. A cursor that accepts any further loss would let a gateway omit events without a trace.
- **Cost (measured, 3 runs):** the third attempt of the script delivers, and skips 18,825, 22,439 and 21,409 of about 128,000 stored events.
- **Tests:** `TestCursorAfterARepeatedGap...` (two), and the same in `feed.test.js`. `TestGapInTheSecondReadOfABacklogIsMeasuredUpToTheProof` covers the repeated read, in Go only.
