# K28: leaders withhold work and keep their trust (open)

Known from the journal. None of these faults leaves a proof, and each attempt hit honest validators too. Figures are simulated unless labelled.

| Fault | Attempt | Result |
|---|---|---|
| A leader proposes nothing | Vote *withholding* for heartbeats without a block | The cheater loses trust. But 11 of 12 members also vote so against an honest leader whose proposals take 2 s, and slowness must cost no trust. A cheater could also drop its heartbeats, and look crashed. |
| It delays its certificates by 1 s | Halve the time for a certificate | It loses its term, but honest leaders do too once a root leader omits their headers: `TestRootLeadersThatOmitHeadersEndNoTerm` fails. |
| It pushes false credits | Sign each push, and prove a signed claim that contradicts a final header. Designed, not built | A claim for the next term, or for a height that the term never reaches, looks like an honest block that was dropped. The proof would catch only the other claims, for a signature check on every push. A destination already stages nothing more from a term with a refuted claim. |
| | Compare it with a leader that pushes nothing, which is what a cheater would do under that proof | The p90 to `settled` is 0.52 s for both, against 0.33 s, and the maximum 0.78 and 0.58 s (4 seeds). A missing push looks like a slow uplink, or like a destination's leader that ignores it, so the proof would remove little of the delay. False credits [no longer hold back](bug-merchant-1-staged-credit-delays-payment.md) funded payments to new payees. |
| It refuses most transfers of each payer | Judge a refused transfer although a recent block served its payer | The cheater is still in office after 6 s, because escalations serve its 8 payers. |
| | Judge it even if the same block serves its payer | The cheater is replaced after 1.8 s. But an honest leader refuses before it verifies, so a flood of unusable transfers makes it refuse a payer's excess beside blocks that are not full (`TestHonestLeaderCanRefuseAPayersExcessWithoutAFullBlock`). Members see the same in both cases. Dropped. |
| Faked capacity wins declined terms | Pass a declined nomination to the next candidate, whatever its capacity. Computed, not built | With 3 fast machines of 40, about 10 declines of one root pass each precede the handover, while a slow leader may be in office. |
| | Pass the first decline to any higher capacity, and only later ones to twice the capacity | `TestFakedCapacityWinsNoDeclinedTerm` meets its limit, but `TestL2DeclineSkipsCandidatesOfTheSameClass` fails: a second slow nominee follows. That brings back part of the [chains of declines](../decisions/slow-leaders.md#movers-and-chains-of-declines) that delay a committee under load, and the second decline still goes to a false capacity. Dropped. |
| False delay reports make honest members look slow | Score by the upper quartile of the reports instead of the median | The fifth's share of terms falls from 27.8% to 25.0% in 24 seeds. But one liar then raises a slow machine: `TestUnfairScoreLyingLeaderDoesNotMoveTheMedian` fails. |
| | Discount a leader by the median of its reports instead of their upper quartile | 28.3%: no gain. |

## After the takeover inside the committee

[That design](../decisions/leader-takeover.md) makes a false vote cost only a term, so refusals now count, and it has no declined terms. Backups submit delayed
certificates and push withheld credits after about a second.

**Open.** Such a leader keeps its work share, because only its backups and the destinations see the fault. The case `push-false-credits` of
`TestLeaderThatProposesNothingOrPushesFalseCreditsLosesWorkShare` is expected to fail.
