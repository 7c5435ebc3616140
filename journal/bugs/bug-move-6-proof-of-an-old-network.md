# An old network had no archived proofs after a move

An independent tester (a model) of the move read this in the code. A test reproduced it with a lower limit; no network ran for 12 days.

**Symptom.** `pay --proof` failed once the old network's transitions exceeded 32 MiB, unless the outcomes file had the payment.

**Cause.** The proof had to hold every transition from the first root committee, because checkpoints do not survive a move.

**Fix.** The proof holds the newest transitions that fit. `verify` takes the earlier ones from `archives/` beside the genesis, and verifies them from the first
committee as before. A proof that was written from a checkpoint before the move now also verifies with the new genesis.

**Cost.** Such a proof needs `archives/NETWORK_ID/transitions`, or a recent checkpoint of the old network.

**Test.** `TestProofWithTooManyTransitionsVerifiesWithTheArchive` fails without either half of the fix.
