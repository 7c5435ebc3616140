# repros-1: a feed reported `pruned` for blocks that its gateway had

Found by `pruned-during-salvage.py`, one of [the reproduction scripts of earlier testers](../experiments/old-reproductions.md). It looked like a set-up error, because its control read failed too.

**Symptom.** `watch` from a cursor with only offsets, such as that of `GetGatewayStatus` or `GetFeedCursor`, ended with `pruned` and a cursor that skipped the payment. The gateway had every block.

**Cause.** Such a feed first [reads whole blocks](../decisions/complete-histories.md#cursors-without-a-balance). It asked only the client's own nodes, whose archive can be shorter than the gateway's retention.

**Fix.** After `pruned` from those nodes, it asks the gateway for the segment. Segments are verified, so a gateway can only withhold one. Asking it first would cost a timeout for each segment while it is silent.

**Not fixed.** If nobody has a segment, the error's cursor skips to the present instead of the end of the gap, and the error says so. No call finds the next stored block above a height. `history` still lists the skipped events that the gateway has.

**Test.** `TestFeedFromOffsetsReadsBlocksThatOnlyTheGatewayHas` fails without the fix.
