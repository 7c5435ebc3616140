# members-36: with half outbound-only, small committees stall (fixed)

Found by an independent tester (a model) of membership, on real processes.

**Symptom.** 18 validators in 6 committees, half of them outbound-only, had a committee without a peer address in 12 of 24 epochs. With 3 s epochs, payments took up to 12.2 s instead of 0.3 s. All completed. This breaks L8.

**Cause.** The deal ignores addresses (S12), and members without one cannot connect to each other. The risk limit of [members-31](bug-members-31-move-stalls-committees.md) applies only beyond half.

| Option | Result |
|---|---|
| Apply that limit to every genesis | Tried. At half, it refuses 16 validators in 2 committees, and even 100 in 4, whose calculated risk is 1.2e-7 in each epoch. It also misses later joins and address changes. |
| Deal validators with and without an address separately | Not tried. Attackers choose their addresses, so it needs a new proof of the bound in S12. |
| **Swap two movers, only for a committee without an address** | It needs no new proof: the bound grows by at most the probability of a swap, which is M * 2^-n. The addresses are frozen with the scores. |

The calculated risk for 4,000 validators in 40 committees is 3e-29 in each epoch.

**Test.** `TestL8EveryCommitteeHasAPeerAddressWithHalfOutboundOnly` failed before.

**Limit.** If a committee's last address is withdrawn or exits, it gets another only when it has a mover and that cohort has one to spare. The swap does not know whether an address works.
