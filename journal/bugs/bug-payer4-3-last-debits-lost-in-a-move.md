# payer4-3: a move publishes no file with the last debits

- **Found by** an independent tester (a model) of the payer's clients.
- **Symptom.** After a clean move, thousands of paid rows stayed `unknown`, and the key could no longer pay by name.
- **Cause.** Holders archive blocks in batches of 32, and the move published only the archives. It took the outcomes file as cover for the rest, but an order needs its payer's numbered debits, which only blocks have.
- **Fix.** After it has copied the archives, a move builds segments of every missing block from the validators' block logs, with proofs from the root's log. That also fills older gaps that the logs still cover.
  The last root block may be only notarized. A segment under it has no certificate, and verifies by the hash in the new genesis; its payments get the proof of the outcomes file, as before.
  For format 4, any block of the last day that is still missing stops the move.
- **Rejected on paper.** One proof for a whole gap needs the headers up to its end in each segment: about 1.4 GB for an epoch at 1,500 transfers/s (computed). A file of debits would be a further format.
- **Cost.** An export replays the stored root blocks once more. An export file of d197c9fd lacks these blocks, so its import stops until the export is repeated or `--accept-unknown-outcomes` is passed.
- **Tests.** `TestMovePublishesEveryFinalBlock` and `TestMoveStopsWithoutTheLastBlocksOfFormat4` failed without the fix.
