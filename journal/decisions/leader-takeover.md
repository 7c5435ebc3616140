# Takeover inside the committee

Simulated figures are from `salvora-lab simulate-scale --validators 100 --committees 4 --hardware mixed --rate 6000`, with 250 ms rounds,
unless stated. Each is the worst committee's p99 in seconds, by seed. "Before" is 7f7894a. Other components changed between the two
columns too, and every change of the root state redraws the leaders, so single runs differ by about a second under attack.

[The worst committee's p99](../experiments/worst-committee.md) has later changes: the backups get votes only on demand, and shards no longer follow the root's pace.

## Problem

A shard leader could be replaced only through the root. Timeout votes, a nominee's vote and the new term each needed a root pass, and
faulty root leaders could omit all three. Five reasons for a vote had five consequences, and [cheaters gamed them](../bugs/bug-k28-unproven-leader-faults.md).
On 1,000 processes the p99 was 4.1 s with 10% killed and 8 s under attack (measured).

## Results

| Simulated | Before | After |
|---|---|---|
| No fault, 40 s, seed 1 | 1.14 | 1.14 |
| 10% and a shard leader killed, 20 s | 2.89, 2.41, 1.98 | 1.69, 2.41, 1.66 |
| 20% and a shard leader killed, 50 s, seed 1 | 2.16 | 1.46 |
| `--internet`, 40 s, seed 1 | 1.28 | 1.25; 1.15 with 167 ms rounds |
| The behaviors of `cheating-fifth`, 90 s | 5.60, 5.45, 4.75 | 2.95, 2.51, 3.62 |

**The last row did not hold on later commits.** It is 21.8, 4.11 and 4.77 at c86b4b07, and 6.39, 5.85 and 5.68 at 864ac247, with the pace of a slow root. [It was the draw of leaders](../experiments/worst-committee.md#the-regression-under-attack-was-the-draw).

In the table's runs of that row no honest leader was replaced under load. With packet loss, at most one member voted in any term, so the limits do not
misfire, and rotation by clock was not built.

| Measured on 4 shared cores, one run each | Before, with AVX-512 | After, without |
|---|---|---|
| `slow-service-fifth-small` | 5.94. Attackers led 7 of 25 terms and failed none. | 2.06. They led 4 of 28 and failed 3; no honest term failed. |
| `kill-tenth-wide-small` | 1.38 | 1.35 |
| `kill-all-wide-small` | Passes | Passes. Both leaders continued their terms with a new attempt. |

The stages could not be measured one by one, because the takeover needs the backups' certificates. These were isolated:

| Change | Simulated case | Without | With |
|---|---|---|---|
| The rule for staging, and subscriptions | 3 x 25 at 1,500/s, `delay-staging=600ms,delay-credits=800ms` | 2.36, and no term ends | 2.28, and 5 attackers' terms end |
| The higher limit near capacity | 9 members of 0.15 cores at their capacity of 5,000/s | 2,700/s | 4,340/s |
| The same | The same at four times that load | 3,000/s | 3,950/s |

Before any takeover existed, those members carried 4,840 and 4,700/s in the same harness. That loss was not traced.

## The restart rule

Shard votes are not logged, so a restarted member must know which votes an earlier process can have cast. It used to trust any term
that the root announced after it had caught up. A committee can now be in a term that the root has not seen.

| Option | Verdict |
|---|---|
| Trust every term above the root's | Signs twice. The model finds it in 894 states. |
| Skip 12 heights in every published term | Safe, but deadlocks when over 45% restart, until a root deadline of 8 s or more publishes new terms. |
| Keep timeout certificates at the root for that case | Not built. It keeps most of the code that was to be deleted. |
| **Put the root height at which a chain of proposals starts into the term number** | A block must have at least that `RootHeight`, so no earlier process has seen one of a later attempt. |

The attempt also lets a successor build again after the root has recorded a block that it did not know, so no header field was added.
A faulty leader can use it to propose conflicting blocks without a proof against it. That orphans only its own blocks, a member holds
three attempts at most, and no deadline is reset.

`internal/core/shardvote/model_test.go` searches both properties with the product's `RestartBarrier`, and removes each rule in turn.
The signer has 27,228 states. The committee has five seats, one of them faulty.

**The search found a deadlock in the first implementation.** A faulty member can show a certificate or a closing block to half of the
committee. Members therefore vote on every earlier term that the root has not ended. The new leader did not, and its vote was needed.

## Departures from the plan

| Plan | Built | Why |
|---|---|---|
| One order for each epoch | The same order, but only 8 terms are published, and a handover withdraws those that are no longer candidates | A dead validator would otherwise cost a timeout in each turn for 30 minutes. |
| Votes never expire | Collectors count them for 1.5 s | Single suspicions add up over a term. A faulty successor can still save them. |
| Backups always submit and push | They submit after two root blocks without the header, and push on request | Five times the messages at 17 root leaders and 39 shard leaders, for a rare case |
| Members that have voted forward everything through three others | Each late transfer goes to two candidates, and one to a quarter of the seats | In an overload every member is late, and copies feed back. |
| A median inclusion time | Only the hard limit | Not needed for the results above |
| Timely work from rounds with a block | Members vote on committed facts about staging, and a failed term lowers the score | Empty blocks would meet the first. Attackers that vote late slow only honest leaders' certificates. |

## The pace of a slow root

On 1,000 processes on slow hosts, the root fell to 1.2 blocks/s while shards kept 125 ms blocks. Each root block then had 160 headers, which slowed it further (measured).
The root state now holds a mean interval. Above 1.5 rounds, leaders add `GetExtraBlockInterval` to their block interval, full size and target latency, and members add it to their limits.

| Simulated, 30 s, seed 1 | Without | With |
|---|---|---|
| `--round-trip 250ms` | 2.48 | 2.73 |
| `--round-trip 350ms` | 7.71 | 5.67 |
| `--round-trip 500ms` | 19.7, and 110 unsettled | 10.7, and none |
| 30% attackers with `delay-root-blocks=500ms,delay-root-certificates=300ms` (210870b6) | 1.59 | 2.87 |

The last row is the cost: root leaders that slow the root now slow the shards too. At 500 ms, the p99 was 30 s without the higher target latency, and 16.8 s until members
treated full blocks under a slow root as saturation.

## Mistakes

- **Withdrawing a successor after any sample.** In a slow network one sample listed most members as absent, and the root withdrew the term that
  the committee had just started. Only a handover withdraws now.
- **Doubling alone for an overload.** Three to five takeovers came first, each of which cost a second of goodput. Requiring a rise of the load
  failed too: at capacity, the dip of a regular handover leaves a backlog without any rise.
- **Late staging by root heights alone.** With links of 1 ms, a source's block can be built after the destination's and still be recorded
  as early. Both leaders were voted out. The source's block time must be over a round older too.
- **A full pipeline as a gap.** After root leaders had omitted headers, members voted in the tick in which it drained.
- **A slow root as late service.** On 1,000 processes whose root stalled, 20-40 terms ended in every 10 s, because the first blocks after a stall
  passed over its backlog. Members also spent 5% of all CPU time on the certificates of omitted headers, and backups nearly tripled the submissions
  (measured; the last simulated). Now a wait counts from the end of the stall, a member verifies one certificate only in place of a vote, and backups
  submit only while most other shards have newer heads.
- The history checker took a staged batch of a dropped block for a credit before its debit. The source had sent the same batch again, and a later claim confirmed it.
- **Blaming the successor of a closing block.** A leader could propose one that got no certificate, and so fail the next term too. Until the root has
  that block, only silence counts against the successor.
- One validator that led two consecutive terms panicked when it built the first again.

## What remains

- A leader that ignores transfers is replaced after two limits, 1.5 s. Only candidates have forwards, and their honest ones are fewer than a timeout quorum.
- The limits add up across the payer's leader, the payee's and the root's. With `slow-service-fifth`'s behaviors on 3 x 100, single seconds
  had a p99 of 3.8 s (simulated, one run).
- That run, and one with `cheating-fifth`'s, started their load in the second epoch, in which slow machines still led. Up to five failed in a
  row, and the p99 was 6.4 and 8.4 s. The reports of one slow first leader can end the first epoch before any capacity is known, so a committee
  is now slow only on the reports of two. At 4 x 25, a load from 42 s then had 1.99, 2.58 and 3.30 s instead of 3.05, 5.78 and 3.30.
- **3 x 100 at 4,500/s misses the goal of 3.5 s** (simulated, seed 1, 40 s epochs; the old rules were not run in this shape). At c86b4b07, with load from 65 s,
  the p99 is 5.9 s under `slow-service-fifth`'s behaviors and 6.0 s under `cheating-fifth`'s, and nothing is lost. In the first, four honest leaders were
  voted out, three of them in a row as the load began. With load from 45 s, inside the first epoch, an earlier build had 39.6 s with 2,648 transfers unsettled, and 12.0 s.
- In that 12.0 s run, four attackers led in a row, and their honest successor was voted out while it drained their backlog. Its limit is doubled for
  only 2 s, whatever the length of the outage. Scaling that time as for a root stall was not tried.
- A committee of 25 that drew 10 attackers fell behind for 25 s under `slow-service-fifth`'s behaviors, and one transfer expired (simulated). Its quorum needed
  `weak` machines. Limits now grow after three short terms; that run was not repeated.
- Near two thirds of its committee's measured capacity, a leader can refuse transfers unpunished. In a first epoch that is any load above 1,000/s.
- A leader that leaves certificates or pushes to its backups keeps its work share (K28).
