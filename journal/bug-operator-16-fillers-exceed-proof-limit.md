# operator-16: fillers can exceed the size of a proof (open)

- **Found by** an independent tester (a model) of the root, which counted 31,201 views in 52 s.
- **Symptom.** A fifth withholds only its finalize votes while another fifth is offline. Blocks are notarized and never final, and a proof holds at most 16,384 descendants.
  The tester reached about 11,000, and the root resumed. A halt at the limit is inferred from the code.
- **Cause.** Rounds follow the timestamps, and a filler has about that of the closing block. So fillers had no pacing, and nothing bounds their number.
- **Partial fix.** From 16 blocks above the final one, an honest leader proposes one filler per round. The limit is then 68 minutes away (computed), or less with faulty leaders, which need not wait.
- **Rejected on paper.** Notarizing nothing at the limit halts the root for good: restarted members abstain in the views of all existing blocks, so none of those can become final.
- **Test.** `TestUnboundedGrowthOfFillers` counted 357 fillers in 20 s before, and allows 81. Its bound for a day is expected to fail.
