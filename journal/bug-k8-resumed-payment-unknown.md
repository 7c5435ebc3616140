# K8: a resumed payment stays unknown

Known from the journal. It shows from a newer checkpoint, and after a move.

**Cause.** A checkpoint verifies no earlier segment, and the outcomes file holds only the replay table.

**Fix.** The clients find a segment after the checkpoint and follow its hashes back, which downloads every block between. **The move is open**, for lack of time: the export would have to include the archive's outcomes.

**Test.** `TestPrunedTransfersGetOutcomesAndProofsFromTheArchive`. The open part has no expected-failure test yet.
