# A banned leader kept its term

Found by reading the penalty rules, and shown by a unit test.

**Symptom.** A leader whose earlier penalty for conflicting votes had ended proposed a forged transfer. It was banned, but its term went on.

**Cause.** A term ends if its leader's penalty is newer than the term, and the penalty kept the time of the first proof.

**Fix.** It keeps the time of the latest proof. A second proof always bans, so a cheater cannot use proofs against itself to end more than two terms.

**Test.** `TestProofEndsTheTermOfAFormerOffender`.
