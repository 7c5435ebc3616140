# Unsigned root blocks decoded to 55 times their size

- **Found by** an independent tester (a model) of cheating peers.
- **Symptom.** 16 MB of next-epoch proposals kept 1.5 GB on a validator. Unsolicited sync responses peaked at 3 GB.
- **Cause.** A repeated claim has 1 byte on the wire and 56 in memory. The buffer for the next epoch held decoded messages but charged their
  encoded size, and a response could hold 32 full bodies.
- **Fix.** The buffer holds the encoded message. A response is invalid if a block follows 128 KiB of blocks, where every honest server stops.
- **Cost.** A buffered message is decoded twice. One message can still decode to about 40 MB of garbage.
- **Tests.** `TestUnboundedGrowthByDecodedProposalsOfTheNextEpoch` measured 119 MB before. `TestResponseKeepsABodyEncodedUntilItsHashMatches`.
