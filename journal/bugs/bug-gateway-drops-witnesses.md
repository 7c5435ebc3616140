# A gateway served invalid segments for blocks with a witness

Found by an independent tester (a model), in plain use with an account price. A named payment without a journal, through a gateway, timed out on every attempt.

**Cause.** The store keeps transfers in groups, which omit the witnesses. A block that it assembled from them failed its payload check. So
`GetSegment`, a copy by `--peer` and the repair of a damaged database all failed on each such block. No test of the store had a witness.

**Fix.** A store without an account filter keeps the witnesses of a block in one more record. Histories and feeds do not read it. The earlier formats have no witnesses.

**Cost.** About 5 kB for each proof of a payee, until the block is pruned.

**Tests.** `TestBlockWithAWitnessIsServedAndCopiedByAPeer` and `TestSegmentHasTheWitnessesOfItsBlocksUntilTheyArePruned` fail without the fix. The
blocks of the store's fixture now have witnesses, so the tests of the repair do too.
