# Judging a shard leader

[Takeover inside the committee](leader-takeover.md) has since replaced the nominees, standbys, exclusions and escalations of this page.

Simulated figures are from `salvora-lab simulate-scale --hardware mixed` at 1,500 transfers/s per committee, with 250 ms
rounds, unless stated. Real processes shared a 32-core machine whose load average was 45-130.

## Problem

Members counted root blocks, so a dead shard leader cost 3.8-7.2 s, and more if a root leader died too. Successors were
drawn from old signatures, and were often dead. A timeout vote never expired. A leader that dropped every forward kept
its term and its trust, while an honest one lost both to an escalation for a payer that was still being copied.

## Silence

Heartbeats come from the root loop every 125 ms, and a member suspects after four of its own ticks: 375-500 ms. It
counts ticks that ran, so a starved member waits longer. 32 validators confined to 2 shared cores carried 2,000
transfers/s for 30 s without one vote (measured).

| Proposals as heartbeats | Verdict |
|---|---|
| Send none while proposing | Not built. A large block can take longer than the limit to arrive, and the leader cannot see that. |
| **Skip every second one after a certificate** | Halves the messages under load. The gap stays at 250 ms. |

Under CUBIC with 0.5% loss, up to 5 of 25 members voted falsely in a term, and no term of 32 ended (simulated).
Votes expire, so they do not add up. They aggregate only if their expiry is equal, so it is rounded to 1 s of root
time, and a vote lives 1.5-2.5 s. Wall clocks would split the votes of skewed members. Root heights would keep votes
alive through a partition.

## Who checks that the successor is live

| Option | Verdict |
|---|---|
| The old leader waits for the successor's heartbeat | Not built. A faulty leader could ignore successors until a colluder is drawn. |
| **The root announces a nominee only after its vote** | One more root pass for each term, while the old leader still serves, and one signature. A nominee without the shard's state does not vote. |

After three silent nominees the root announces a fourth unchecked, so that no term exceeds 30 s.

## Work

A member believes only blocks. A block of 256 payments is full, and an honest leader never limits one below that.

| Finding | Limit | Result |
|---|---|---|
| Blocks with spare capacity omit a forward, or any block omits an escalated transfer | 500 ms | Replaced and excluded; trust lost on 55 votes |
| Most credit streams are passed over | 1 s | The same |
| One stream is passed over, or a root height is stale | 1 s | Replaced and excluded |
| No block, or no certificate | 1.5 s, and up to 3 s for large blocks | Replaced and excluded |
| Transfers wait, and blocks carry under 2/3 of the earlier rate | 1 s | Handover |

A term ends on 46 votes, so the root accepts the 55 votes on withholding afterwards too. A resignation does not escape them.

**Wrong guess.** Members' own forwards were expected to convict a leader that drops all of them. Only 8-12 of 25 voted,
because clients use only some members. Now each member sends an escalated transfer as an ordinary forward while blocks
have spare capacity: 5 of 5 such leaders under load lost trust, against none before (simulated).

**A fault that the attack runs found.** The clock for the next block kept running after a certified closing block. Root
leaders that omitted that block could thus get its leader excluded.

## Two changes to the rules

**L3 allows 500 ms for credits and root heights. We allow 1 s.** If a source withholds its push, an honest leader must
pull, often over a new connection. That takes three round trips before it can build a block, which the simulator does
not model. With 500 ms a faulty source could get an honest leader excluded, against L4. `TestL3ProgressVerdicts` covers the rule.

| Limit | Worst p99 while a fifth withholds credits: 10 committees of 15, 2,000/s, CUBIC with loss, simulated |
|---|---|
| 1.5 s | 14.6 s |
| 1 s | 8.3 s |
| 500 ms | 8.8 s |

These are single runs, in which several attackers led one committee in a row. No honest leader was deposed in any.

**L5 forbids timeouts that grow. Ours grow up to four times, from the second consecutive term without a block.** A
committee that needs 3 s for its first block would otherwise never get one. Any block resets the factor, so attackers
need two draws in a row to double it for one term. `TestL5NetworkWithLongAndUnevenDelaysKeepsPaying` covers slow networks.

## Results

They include the root's, the queue's and the credits' changes of the same time, so they do not isolate these rules.

| Fault | Shape | Worst committee's p99 | Worst 10 s window |
|---|---|---|---|
| 10% killed, with a root and a shard leader | 8 x 25, simulated, 3 seeds | 2.65, 2.57, 2.60 s | 2.46, 2.31, 2.46 s |
| A new network, then 10% killed with a shard leader | 8 x 25 at 8,000/s, measured twice | 2.70, 3.19 s | 1.69, 2.70 s before the kill; 2.41, 2.97 s with it |
| 20% silent, with a shard leader | 3 x 100, simulated, 2 seeds | 1.84, 4.31 s | 1.89, 4.32 s |
| A fifth attacks for 100 s | 2 x 20 at 500/s, measured | 3.95 s | 5.22 s |
| A fifth attacks for 300 s | 2 x 100, simulated, 2 seeds | 5.14, 4.37 s | 6.15, 6.77 s |
| Also with false staged credits, on a later build | The same | 5.66, 7.23 s | 9.46, 12.72 s |
| Also with every root attack: `cheating-fifth` | The same | 5.63, 8.05 s | 6.89, 12.76 s |

The attack misses its goal of 5 s. No transfer expired, and attackers led 11-23% of the terms. Most of their terms cost
2-3 s, and up to three followed each other. An exclusion cannot prevent a first offense, and 5 minutes hold about 30
terms for a committee's 20 attackers. An outage had up to three parts:
0.6 s until a successor's term is current,
1.5 s for the verdict, and 1.3-3 s in which faulty root leaders omitted the votes. Starting the successor's clock at the
closing block would save the first part. It would also let the old leader exclude its successor, by withholding that block.

## A drained backlog is no slowness

In a measured run of 40 x 25 at 120,000/s, with a bursty load, 22 honest terms got 12 or more votes for slowness in 50 s.
`rack` members cast them as often as others, so they were not a symptom of slow voters. One escalation opened a period at every
member, and nothing checked that transfers still waited at its end. The reference rate covers only 16 rounds, so a drain inflates it.
The logs hold no block sizes, so they do not show how many of these verdicts were false.

Now a verdict needs a waiting transfer at the end of the period too: an own forward that the latest block passed over, an overdue
request, or an escalation from a second member. The period can double to wait for that, and its minimum grows in proportion.
This narrows L3 only for a leader whose backlog no member sees, or only one.
Two cases of `TestL3SlownessNeedsEscalationsAtBothEndsOfAPeriod` failed before the change.

| Simulated, 3 x 25, 333 ms rounds | Worst committee's p99, equal before and after |
|---|---|
| A fifth runs `any-leader-fault` for 90 s, 3 seeds | 5.66, 8.37, 3.55 s |
| 10,500/s, with paused root leaders and members | 2.80 s |

Both rules ended 19 faulty terms. The simulator's even load produced no false end, so the gain on real processes is unmeasured.

**Rejected: only a member's own forwards as evidence** (not built). Members with clients can be fewer than a timeout quorum. A leader
could then serve every escalation at once, limit its blocks to 256 payments, and keep its term. The price is that two
colluding members can still end an honest term while the demand is under 2/3 of the reference rate.

## Later work

[Recovery from faulty leaders](leader-recovery.md) has the later rules and runs, and what remains wrong.
