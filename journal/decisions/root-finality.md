# A root committee finalizes shard headers

## Problem

An attacker that behaves well until it attacks has the same scores as an honest validator, so no assignment rule can
spread such attackers evenly. The table gives probabilities per epoch for 4,000 validators, 20% attackers and 40
committees of 100. They are computed, not measured.

| Design | Failure | Attackers needed | Probability |
|---|---|---|---|
| Each committee finalizes with 67 of 100 | A committee forks | 34 of 100 | 2.5e-2 (hypergeometric, committees taken as independent) |
| Committees certify with 55 of 100, and a root finalizes | A committee certifies an invalid block | 55 of 100 | 4.8e-13 (binomial union bound) |
| The same | The root forks | over 200 of 600 | 1.3e-17 (hypergeometric, uniform sample) |

One fork creates money, because other shards apply the credits of both branches. One epoch in 40 is unacceptable.

## Decision

One large committee chooses each shard's chain. A shard certificate then proves only validity and availability, and needs
one honest signer instead of an honest quorum intersection. One root block also makes a debit and its credit final together.
The costs: a payment passes through root consensus once to commit and again to settle, and all shards wait while the root
lacks a quorum.

The root runs Simplex because its view change is one certificate on one message. All three vote kinds aggregate into one
BLS signature, and a voter's state is four view numbers. Broadcasting votes would take 2,400 sends and receives per member
and block at 600 members (computed). Collecting them at the leader takes 5.24 messages (simulated) and two more one-way
delays. [docs/architecture.md](../../docs/architecture.md) describes the protocol.

## Silent leaders

Simulated with `BenchmarkSimulatedLatency`: 600 members, round trips of 20 to 200 ms, 250 ms interval, 1 s timeout, no CPU
or bandwidth limit, one seed, 5 minutes. Latency runs from an item's arrival at the leaders to its finalization.

| Variant | p50 | p99 |
|---|---|---|
| No faults | 446 ms | 707 ms |
| 20% silent | 479 ms | 762 ms |
| 20% silent, without skipping absent leaders | 511 ms | 2,778 ms |
| 20% silent, without replacing inactive relays | 484 ms | 833 ms |
| 20% vote, but neither propose nor relay | 482 ms | 2,688 ms |

One timeout per failed run was not enough: 4% of runs begin two consecutive silent leaders, which alone use most of a
payment's 3 s. Skipping leaders that missed a heartbeat removes 2 s from p99, for one message per member and run.

The last row is unsolved. A leader that votes looks present, so it costs a full timeout, and two passes through the root
would exceed 3 s at p99 (extrapolated). Only the leader schedule can remove that cost.

Runs have 4 views. Longer runs were not simulated: they lengthen both a censoring leader's hold and the abstention after a restart.

## What failed

The first version was safe in every test, but 6 of 20 seeds of the partition test needed over 2 s to resume (simulated).
With the three changes below, 500 of 500 seeds resume within 2 s.

| Symptom | Cause | Change |
|---|---|---|
| After a one-way partition, members waited 2 to 4 s for a lost proposal | The leader retried once | It retries until the view ends. Alone, this left 2 failures in 200 seeds. |
| Blocks were notarized for a whole run, and none finalized | Between one and two thirds had nullified: too few to end the run, too many to finalize in it | The leader also collects nullify votes, and resigns above one third |
| With one of 4 members down, restarting another took over 5 s in 8 of 100 seeds | The timeout doubled whenever a view with a proposal expired, although missing voters are not slowness | It doubles when the proposal or notarization arrives late, or after repeated timeouts |

## Restart

The plan was to abstain through the reported view plus two, and to resume from the log when over a third wait. Analysis
before the implementation changed three things.

- **Two views are too few with runs.** One unreported nullification skips a run, and one lost nullify vote covers the next.
  The horizon is the end of that second run.
- **Counting only waiting members deadlocks.** With one of 4 members down and one restarted, a quarter wait, and the other
  two never reach the horizon. A member now also resumes when two polls find a quorum blocked in the same view. The price
  is that a rolled-back member counts as faulty during such a stall too.
- **Resuming permits only nullify votes.** They suffice to pass the horizon, and a rolled-back member can then never sign
  two proposals, notarize votes or finalize votes for one view.

## Planted bugs

Each was planted by itself, and at least the listed test failed.

| Bug | Test |
|---|---|
| No fsync before signing | `TestS5VotingRulesSurvivePowerLoss` |
| A nullify vote blocks finalize votes only in its own view | `TestS5RandomFaultsKeepOneChain` |
| The horizon equals the reported view | `TestS6DoubleSigningByAccident` |
| Notarized blocks are not logged | `TestS6NotarizedBlocksSurviveRestartOfAll` |
| Messages of the next epoch are dropped | `TestLostAtTheBoundaryEarlyMessagesCostNoRetry` |
