# limits6: what a check of the fixes at the limits found

An independent tester (a model) tried them on 8 processes in 2 committees. All three finds took only plain use, and none lost data.

| Id | Symptom (measured) | Cause | Fix |
|---|---|---|---|
| limits6-1, caused by the fix of limits4-1 | A payer's transfer with 256 payees waited 8-38 s beside its own single payments | It needed an empty window of proofs | Narrower transfers do not count against a wider one, unless they exceed the window. So it holds at most twice its size. |
| limits6-2, likewise | Through one member, a payer's small payments were capped at 370/s on an idle network, and the rest expired | The window held 256 proofs for about 0.7 s each | Only witnesses above 64 kB take the window. It had shown no gain for single payments. |
| limits6-3, also in d197c9fd | With one URL and 100 ms round trips, a Go client stuck at 4 transfers/s | A member acknowledges only with the witness, so every probe of a silent flow timed out. A late proof did not end that state. | Every verified proof does |

**Not chosen** for limits6-1: letting the last transfer exceed the window. Two wide transfers would then be in it, and a window of that size had ended terms.

**Cost.** One payer's transfers with up to 12 such payees are paced as in d197c9fd. A second tester flooded with 8 and 12: the others waited at most 1.7, 3.0 and 6.0 s in three variants, against 1.6, 2.7 and 7.1 s in d197c9fd (one run each).

**Tests.** `TestWindowExcludesNeitherAWideTransferBehindSmallerOnesNorSinglePayments` and `TestL6LateProofsEndTheSilenceOfAFlow`. The latter, and the former's case for limits6-1, failed without their fixes.

## What held

A network of four old and four new validators settled 64,080 of 64,080 transfers through kills and a pause. All 3,600 late look-ups were right. Payouts of 20,000 small rows were up to 45% slower than in d197c9fd, before these fixes.

## Leads

- `observeWeight` lengthens the deadlines for a block that has not been validated, of any term.
- One refusal at a term's end gives 15 s of `overloaded`: 13 of 22 samples while no payment took over 1.9 s. A member's refusals are in no header, so `status` can still say `healthy` beside them.
