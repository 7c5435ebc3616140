# Bonds, rewards and seats on a live network

## Problem

Accounts live in shards, and the registry lives on the root chain, which carries no transfers. A join must take a
bond from a shard, and rewards and returned bonds must go back, with the supply exact at every root height. A
refused, late or repeated join must not strand money.

## Getting a bond to the root

The first two options were worked through on paper, and only the third was built.

| Option | Result |
|---|---|
| Pay a reserved address, and let the join carry a proof of the outcome | An outcome can be proved from the replay table for about 60 s, and from a block for one or two epochs. A joiner that crashes for longer loses the bond. The root must also remember every used proof forever, and a refused join needs a separate refund request. |
| An escrow account derived from the identity, and a balance proof | The proof never expires, but the root must order debits as well as credits. A withdrawal races with a join that carries an older proof. |
| **The shard header names the depositors** | The root learns of each deposit from a header that it verifies anyway. A join carries no proof, and the root refunds an unclaimed deposit by itself. |

The third option adds 4 bytes to a header on a network without bonds or fees, and 32 for each deposit. It makes
`validator join` safe to repeat without a record file, since a second deposit comes back. Its cost is a limit of 4
deposits per block, so the censorship detector must ignore deposits: a flood of them could otherwise have an honest
leader timed out.

Payouts could have been one more hash-chained credit stream. Every validator already holds the root state, so a
block instead copies the queue from that state, and voters compare. The copy in the body keeps replay independent of
the root state.

## Seats

- **Committee sizes.** The deal put a cohort's remainder on consecutive shards, from an offset equal to the size of
  the lower cohorts. That balances only while cohort sizes are constant. After an exit the offsets of the other
  cohorts shift one epoch at a time, and a small committee can end up empty. The remainder now goes to the committees
  with the fewest stayers. On a network without churn the result is identical, so the earlier simulations still apply.
- **Trust while waiting.** Tenure counted epochs in the registry, and a validator without duties has a perfect record.
  A joiner that waited for a window, or a released absentee, would have arrived with full trust. Tenure now counts
  only epochs with a seat.
- **Rewards by trust alone.** A member that delays its pings can show the maximum capacity, 16,384 kB/s against a mean of
  2,870 for hardware `mixed`. With rewards by trust times capacity, 20% of validators doing so would take 59% of the fees
  (calculated), and every operator would have a reason to corrupt the measurement that leader choice depends on. Trust
  cannot be inflated, and a machine too slow to vote already loses it. So the score that pays is trust.
- **A floor on exits.** The risk bound is checked only at genesis, in floating point, which the state machine cannot
  use. Exits instead wait at 75% of the genesis seats. That is a round figure, and it does not preserve the 1e-9 bound.
- **Two signatures.** A proof of possession does not name an identity. A sponsor could have copied a joiner's voting
  key into its own join and blocked it, so the voting key signs the request too.

### The remainder and S12

S12 forbids placement that depends on who stays. The remainder rule reads how many stay, which is no lever:

1. A cohort changes members only when all of its seats are dealt again. An exit therefore never leaves a vacancy in the
   leaver's committee: it only lowers the cohort's size.
2. A deal gives each committee the same number of full strata, and the remainder by stayer counts. By induction, all
   counts are a function of the history of cohort sizes, and of no seed, score or identity.
3. Within a cohort, every member has the same probability for a committee, whatever its score.

Attackers can use exits to choose which committee is one seat larger, but not who takes that seat.
`TestS12CommitteeSizesDoNotDependOnWhichMemberExits` checks 1 and 2, and `TestS12ScoreDoesNotChangeShardProbability`
checks 3. The strategy `remainder` concentrates attackers in the cohort that fills the extra seat, and
[gains nothing](../experiments/assignment-attacks.md#attacks-that-failed).

## Slow or absent

A vote counts for three leader timeouts, so a very slow machine leaves the same evidence as a stopped one. We first let
a membership request count as presence, and tested that only on the state machine. On real processes it failed: a
validator that cannot vote also lags on the root chain, so it signed its operation for an expired epoch and sent it to
past leaders.

| Option | Result |
|---|---|
| The validator submits a request itself | Both `weak` validators were released within the first 15 epochs (measured) |
| Count root votes | Not built: a lagging validator casts none, and most validators have no root seat |
| Count late answers to probes | Not built: a seat would depend on leaders' reports, against S15 |
| **Peers submit a heartbeat that names no epoch or sequence number** | No release in 44 epochs, with trust 0 at the end (measured) |

Each measurement is one run of `salvora cluster up --validators 20 --committees 2 --accounts 1000 --epoch 4s --hardware mixed`
at 600 transfers/s for 150 s, on a shared 32-core machine. `TestS15OnlyAStoppedValidatorLosesItsSeat` simulates a lag of three
epochs and a validator that applies no block. Both cases fail with the first option.

A validator can use heartbeats to hold a seat without voting. It earns nothing, and is no worse than a silent attacker.
A peer submits at most one heartbeat in four blocks, so that they cannot displace its proofs of misbehavior. Attackers
could use up that allowance on every peer, so a peer serves only the IDs that equal its own modulo the shard count.

## Reachable members

| Option | Result |
|---|---|
| Swap a reachable member into a committee that has none | Rejected: addresses are self-declared, so attackers could request the swap (S12) |
| Sort strata by reachability first | Rejected: it doubles the strata that mix hardware classes, and an address can be removed after the deal |
| **Limit outbound-only validators to half** | The binomial bound holds for any set of validators. With 70% unusable, it is 40 * 0.7^100 = 1.3e-14 per epoch (calculated). |

Committees of a few members get no useful bound. One without a reachable member stalls until it rotates.

## Results

Measured in one run of `go test ./cmd/salvora -run TestS13 -v` on a shared 32-core machine: 8 validators in 2
committees, 1.5 s epochs, 100 transfers/s, a bond of 500,000 and a fee of 3. The joiner had an empty disk and no listener.

| Event | Epoch |
|---|---|
| Registered; seated | 1; 2 |
| Trust 10,000, from 53 votes on 53 samples | 10 |
| Seat ended | 14 |
| Bond returned, with 556 units of rewards paid before | 27 |

An earlier run failed because the checker could not download the first blocks. The first guess, a slow node, did not
reproduce in 12 cluster starts. The benchmark kept its first audit record in a 256 KiB buffer, which at this rate
takes about as long to fill as validators keep blocks. It now flushes audit records.
