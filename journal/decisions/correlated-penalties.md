# Correlated penalties

## Problem

Two conflicting proposals forfeited the whole bond, and a cloned machine signs them without any ill intent. [Earlier fixes](../bugs/bug-k23-duplicate-process.md) narrowed
the cases in which a second process goes unnoticed, but a clone of a machine's memory sends the same leases as the original. No detection can be complete, and
the two expected failures of K23 demanded one. What separates an accident from an attack is the number of seats: one equivocator wastes a view, and a fork of the root needs 202 of 600.

## Decision

An equivocation costs the seat and `min(1, max(1/1024, 3(k-1)/n))` of the bond that was paid. Forgeries and false key shares still cost all, because no honest code signs them.

| Way to count `k` | Result |
|---|---|
| Offenders whose proofs name the same committee | Rejected on paper. The root records one proof against a validator, and an offender can choose it: a conflict for an invented shard, submitted first, makes the fork cost 1/1024. |
| The same, with one record for each offender and committee | Rejected on paper. 800 attackers can sign 295,000 such proofs (41 committees, 9 epochs). At 8 operations in a block of 500 ms they last 5 hours, longer than a real proof stays valid. |
| Offenders in the whole network, over all seats | Rejected on paper. 202 of 4,000 would lose 15% for a fork. |
| **Penalized members of each committee that the offender sat in** | One proof for each validator suffices, whatever it names. The root state keeps the member lists of 9 epochs. |

## What a cheating fifth can do

| Attempt | Result | Test in `rootchain/penalty_test.go` |
|---|---|---|
| Name different committees | Ignored | All; their proofs name invented shards |
| Exit first, or have the proofs arrive late | The lock outlasts the last proof by 5 epochs, and that proof raises the earlier offenders' shares too | `TestS13ExitsAndLateProofsDoNotLowerAForfeit` |
| Equivocate alone now, and together while the seats last | Each new committee is counted when its epoch opens | `TestS13OffendersThatMeetInALaterCommitteeCountTogether` |
| Spread the offenses over time | Works: each costs 1/1024 and a seat, and wastes one view or term. Silence wastes the same for nothing. | `TestS13OffensesAWindowApartAreIndependent` |
| Raise an honest clone's `k` | Works, at a loss. In a committee of 100, each of `j` attackers pays the victim's `3j`% and its seat, and a fifth of the forfeits comes back as rewards. | `TestS13RaisingAnothersForfeitCostsEachColluderAsMuch` |
| Rejoin | Needs new keys, a second bond during the lock, and a turn in the queue. It gives no additional draw. | `TestS13EquivocatorWithoutASeatIsNeverAdmitted` |
| Forge afterwards | The ban replaces the smaller penalty | `TestS13ForgeryAfterAnEquivocationCostsTheWholeBond` |
| Wait for a move to a new genesis | The export deducts the forfeit so far, and drops the seat | `TestS13ClonedValidatorLosesItsSeatAndAThousandthOfItsBond` |

## Results

| Run | Forfeit |
|---|---|
| One twin among 12 validators (simulated, with an audit at each root height) | 3 of 3,000 |
| Three twins in a committee of 6 (simulated) | 3,000 each |
| Two twins in a committee of 6 (simulated, seen once) | 1,500 each |
| A copy of a running validator as a second process that sends no leases, 6 validators (measured, 20 of 20 runs) | 489 of 500,000, after the lock and after a move to a new genesis alike |

**Wrong guess.** We expected an undetected clone to equivocate at once. With 8 validators it left no proof in 90 s. The two processes take each other's connections,
and the likely cause is that the validator is then passed over as a leader. The test therefore uses a network in which it must stay a candidate. One of three simulated twins was excluded without a proof too.

## Costs

- The root state grows by two ids for each seat and epoch at most: 41,400 ids for 4,000 validators (computed).
- A first conflict of votes used to cost only 8 epochs of trust. It now costs the seat.
- Small committees are expensive: 2 of 8 lose 37.5% each. And the smallest fork of a small root costs less than all: 75% with 4 seats, 99% with 100.
- An operator whose exit has to wait can leave for 1/1024 of the bond. We did not apply the limits on exits to offenders, because a seat with a proof against it is
  worse than an empty one, and that operator could also switch the machine off.
