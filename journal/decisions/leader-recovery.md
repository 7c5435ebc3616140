# Recovery from faulty leaders

[Takeover inside the committee](leader-takeover.md) has since replaced the nominees, standbys, exclusions and escalations of this page.

Figures are from `salvora-lab simulate-scale --hardware mixed` at 1,500 transfers/s per committee, unless stated.

## Problem

While a fifth attacked, the worst p99 was 5.6-8 s against a goal of 5 s ([leader judgment](leader-judgment.md)). Faulty terms came
in runs, one lasted 12 s, and root leaders omitted the votes that would end them.

## Standbys (changes L2)

A replacement was a new draw, and so faulty as often as the failed leader. Now it is the newest live leader that served a full
term. Regular terms are still drawn uniformly. An attacker must serve one to become a standby, so two failures in a row are no more
likely than before. `TestL4FailedTermReturnsToTheNewestLiveStandby` covers the rule.

**Wrong guess.** At first a standby got a whole term. A leader could serve nearly all of its own and then resign in favor of a
colluder: 52% of the time for 35% of the draws (computed). Now a standby only completes the failed term
(`TestL2StandbyOnlyCompletesTheFailedTerm`).

## Absent seats (changes L2)

With a fifth silent, under half of the seats are fast, so `home` machines became candidates. Now up to a fifth of the seats do not
count toward that half if they are absent. Exclusions still lapse up to half of all seats. Attackers that go absent remove only
themselves. If an honest fifth is absent too, their worst share of the candidates rises from 40% to 50%.
`TestL2FastestSlowMembersReplaceAbsentOnesBeyondAFifth` covers the rule.

| 20% silent, this change alone, one seed | Before | After |
|---|---|---|
| 3 x 100: worst committee's p99 | 3.39 s | 2.31 s |
| 3 x 100: worst 10 s window after the fault's own | 3.63 s | 1.35 s |
| 8 x 25: worst window from 15 s after the fault | 1.88 s | 1.30 s |

## Other rules

The gains of these were not isolated.

| Fault | Rule |
|---|---|
| A leader sends blocks to 35 honest members, too few for a timeout | The others judge its final headers and blocks. |
| A root leader omits timeout certificates | Omission reports cover them. |
| A `home` machine with faked capacity needs 4 s for its handover | A low rate is a fault if the newest block is also a second old. |
| A root stall gets honest leaders rotated as slow | A period with a full pipeline does not count. |
| Variants of one transfer get an honest leader blamed for refusing their payer | A payer in a recent block is no evidence. This rule has no test of its own. |
| Deposits beyond a block's limit leave it nearly empty | They take no capacity. |

## Results

| A fifth attacks for 300 s, 2 x 100 | Worst committee's p99, by seed |
|---|---|
| Before (978635c) | 6.03 s |
| Standbys, and final blocks judged | 19.7, 8.35 s |
| d1923ed | 5.06, 5.70 s |
| With the fault for old blocks | 6.45, 6.38, 6.35 s |
| 5969768 | 7.38, 8.94 s |

Other components changed between the rows, so they show no gain that exceeds the spread between runs. In the second row, honest leaders
needed up to 30 s to drain a backlog. That did not recur, and its cause was not isolated. No transfer expired, and attackers led
18-25% of the terms. On 24 machines, `cheating-fifth` at 38c4310 had a worst p99 of 12.3 s (measured).

With 10% killed at 8 x 25, the worst committee's p99 was 2.58 and 2.28 s, and the worst window's 2.40 and 2.03 s.

## Rejected

| Option | Reason |
|---|---|
| Expect a block within 1 s instead of 1.5 s while credits wait | It leaves about 200 ms beyond the idle interval, and a successor may have to fetch a withheld closing block. |
| Cap a root run at 1 s (not built) | An honest run takes up to 1.08 s, and a nullification as long as the last view. |
| Reject a root block on a report from the previous run (not built) | The leader would include only that header. |
| Space out the root leaders whose last run failed (not built) | In a root of 400, most lead once in 5 minutes. |

## What remains wrong

- The attack misses 5 s. Root attacks alone gave 3.1-6.1 s in six runs of 100 validators at 200/s. Attackers lead 31% of the runs,
  each lasts 0.89 s, and one lasted 1.9 s. The members' progress clock stops meanwhile, so a faulty shard term adds its 2.3-4.8 s.
- A reshuffle ends a standby's term with a new draw. In the run of 8.94 s, three faulty terms within 10 s preceded a root outage of 6 s.
- After one censor's term, its replacement carried only the normal rate for 3 s, with spare capacity. The suspect is the backoff of refused clients.
- A leader that proposes nothing looks like a slow one, so it is excluded but keeps its trust. One that only delays its certificates by
  a second looks like a victim of the root, and keeps its term.
- A leader that serves only escalated transfers loses trust only if 55 members have clients of their own
  (`TestL3LeaderThatServesOnlyEscalatedTransfersLosesTrust`). Fewer witnesses could be lying.

[Timelines of an attack](../experiments/attack-timelines.md) has the later rules, and runs on real processes.
