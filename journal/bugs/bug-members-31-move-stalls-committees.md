# members-31: committees stalled after a move with few peer addresses

Found by an independent tester (a model) of membership. The fix of [members-27](bug-members-27-move-seats-dead-validators.md) caused it.

**Symptom.** An import of 12 validators, 3 of them with a peer address, into 3 committees succeeded. On real processes, a committee then had no block for over 25 s, and a payment timed out.

**Cause.** The check required one peer address for each committee, but the deal ignores addresses (S12). Members without one cannot connect to each other.

**Fix.** With over half outbound-only, a successor's genesis must bound the probability of a committee or root without a peer address by 1e-9 in each epoch.
The refusal names the highest `--committees` that does. With that value, here 1, the same case paid through 16 epochs.
The export now seats a released validator for its address only if no seated one has any. Otherwise the stricter check would seat dead validators again.

**Cost.** Such a network continues with fewer committees. If its root is a sample that can lack every address, it must remove outbound-only validators instead.
A network with one peer address runs only while that validator does, as before the move.

| Rejected | Reason |
|---|---|
| Restore the limit of half | It refuses networks that run, or seats dead validators. |
| Also suggest removals down to half when fewer committees suffice | Here that leaves 3 committees of 2, which can lack an address too. |

**Tests.** `TestSuccessorNeedsAPeerAddressInEveryDealtCommittee` failed before. So did `TestReleasedValidatorGetsASeatWhereTheGenesisNeedsItsPeerAddress`, which now follows the new rule.
