# Live upgrades

## Problem

Any change of a rule or price needed every operator to stop, and every wallet to trust a new genesis. [operations.md](../../docs/operations.md#new-rules) has the result.

## Decisions

| Decision | Why |
|---|---|
| A signal is a field of the heartbeat | Heartbeats already reach the root from validators that lag, are too slow to vote, or are outbound-only. |
| A signal names the version and its prices | The old release can then apply the root blocks that schedule and activate, and stops only after that. It still serves the closing block. |
| 75% of the seats, at every closing block of the notice | Below 80%, a fifth has no veto. It also cannot reach 75% without 55% of all seats. |
| A quorum of signals in each committee of both epochs | 75% of the network can be half of one small committee. Rotation ends that wait. |
| A price changes by at most a factor of 2 | Clients sign the higher of the current and the scheduled price, so that bounds what a signature risks. |
| Each shard header holds its rules and the scheduled ones | The first plan selected rules by a header's epoch. A block can then be replayed only with the root state, and a term outlives its epoch. Clients also learn prices from any proof. |
| A deposit and a bond record their amount | The treasury stays a sum over headers, and nobody gains from a change of the bond. |

The further rule set is in `internal/lab/nextrules`. `salvora` links only the mechanism, `protocol.Release`.

## What a fifth can do

It can signal, let the count reach 75%, and stop after the last closing block of the notice. If a quarter is still outdated, 55% remain, and the root
halts until over two thirds run the new version. No threshold prevents both this and a veto: that would need 87% and under 80%. Operators
end the halt by the upgrade that was due anyway, and nothing is lost.

## Measurements

One run each, on 4 cores that other scenarios shared. No transfer expired, and the audits and history checks passed.

| Scenario | Validators, rate | Worst p99 of a 10 s window |
|---|---|---|
| `live-upgrade` | 12, 300/s | 1.0 s |
| `live-upgrade-faults`: a crash and a partition across the activation | 12, 300/s | 0.96 s |
| `live-upgrade-defectors`: a fifth signals and stops | 15, 200/s | 3.2 s, while the two outdated validators were upgraded |

The first run let 1,627 transfers expire. `bench` signs up to 4,096 transfers ahead, which at 300/s is longer than the scenario's notice of 8 s. It now signs
again when the limit rises. An offline signer has the same problem, with a day's notice.

The simulator runs an upgrade under its random faults, with an attacker in every second seed: 60 of 60 seeds passed.

## Not built

- An upgrade cannot change timing parameters, the committee size or an encoding. Each would be a further field of `RuleSet`, with its own bound in `CheckSuccessor`.
- `Revision` has one hook, for the validity of a transfer. A change of execution or of the root's rules would branch on `Rules.ProtocolVersion`.
