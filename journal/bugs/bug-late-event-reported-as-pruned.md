# A feed reported a late payment as pruned

Found by an independent tester (a model), on real processes.

**Symptom.** A feed had passed pruned blocks that held no event. When its gateway was later cut off, the error blamed those blocks for a new
payment, and offered a cursor that accepts the loss. After the gateway's retention, that cursor skipped the payment.

**Cause.** Both clients remembered the first gap for ever, and tested it before they tested whether the gateway had reached the proof's blocks.

**Fix.** A proved page clears the gap. A gap explains a shortfall only once the stream has passed the proof's blocks.

**Test.** `TestFeedBlamesNoMissingEventOnAGapThatItHasProvedEmpty`, which failed before the fix. The TypeScript client has the same change, and no test of it.
