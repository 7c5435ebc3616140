# lead-5: a validator that never voted in time could lead

Found by `TestL2NewNetworkMeetsTheLatencyGoalAfterItsFirstEpoch`, after other fixes had changed its draws. At 86e3a8e it failed for 2 of 24 other seeds.

**Symptom.** A `weak` machine had missed all 8 of its samples, and its only probe. It still had the network's median capacity, and was a candidate to lead and relay.

**Cause.** A capacity needs two leaders' measurements, so that one liar cannot lower it. Without them, a validator gets the median.

**Fix.** One measurement suffices if the validator has missed every sample of the window. A leader cannot cause that, because members report their omitted votes.

**Cost.** A validator that was offline for its whole first epoch is a candidate only after another leader has measured it.

**Tests.** That test passes unchanged. Its check of the candidates failed for 1 of 48 seeds before the fix, and for none after it.
`TestL2OneLeaderMeasuresOnlyAValidatorThatMissesEverySample` checks the rule.
