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
- **Slow or absent.** A vote counts for three leader timeouts, so a very slow machine leaves the same evidence as a
  dead one. A membership request is therefore also a sign of life. A validator can use that to hold a seat without
  voting, but it earns nothing and is no worse than a silent attacker.
- **Rewards by trust alone.** Capacity rests on leaders' reports. Paying for it would give colluding leaders a
  monetary reason to lie, and would penalize home connections.
- **A floor on exits.** The risk bound is checked only at genesis, in floating point, which the state machine cannot
  use. Exits instead wait at 75% of the genesis seats. That is a round figure, and it does not preserve the 1e-9 bound.
- **Two signatures.** A proof of possession does not name an identity. A sponsor could have copied a joiner's voting
  key into its own join and blocked it, so the voting key signs the request too.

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
