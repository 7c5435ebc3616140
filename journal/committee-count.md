# A changing number of committees

## Problem

64 founders could choose at most 2 committees, for ever. With 40, a loss of 21% of the validators locked all other bonds.
[operations.md](../docs/operations.md#number-of-committees) has the result.

## Decisions

| Decision | Why |
|---|---|
| The genesis fixes a capacity, and the lowest shards are active | Tokens, cursors and stream positions keep their lengths, so no client needs a new genesis. Unchanged streams take no bytes in a root block. |
| A shard starts empty, and ordinary slot moves fill it | A split would be a second way to move accounts, with its own proof of safety. |
| A new committee fills for a whole rotation before its first block | A quarter of a committee could forge credits. Only the moving cohort is dealt, so nobody gains a draw. |
| An inactive shard's state follows from its last header | Nobody has to keep it. Both ends of each stream restart its hash chain from a digest of the position, so no old delivery verifies again. |
| Growth at 100% of the size, retirement below 90% | A few joins and exits cannot alternate the count. |
| A deposit follows its slot, and a payout waits for a move | Both used to pin a slot, so one bond could have vetoed a retirement. |
| Admissions are limited by time | Attackers can shorten epochs. A returning validator is exempt, because it has used its interval. |

## The risk in every epoch

`TestS27EveryEpochKeepsTheRiskBoundFrom64To4000To2000Seats` runs the root's own closing block with production parameters, without consensus or slot moves.
For each epoch it computes the forgery and fork risk from the actual seats. Within a cohort no choice of scores beats the binomial tail, so this covers the
strategies of `salvora-lab assignment` by that argument, and not by sampling them. A change of the count adds one strategy: the cohorts then have unequal parts in a
committee, and attackers can concentrate in the largest. The test takes the worst of 27 such placements for each committee.

| With `-production-admissions` | Time | Smallest of several committees | Highest risk | With concentration |
|---|---|---|---|---|
| 64 to 4,000 seats, 1 to 40 committees | 82 days | 99 | 1.8e-12 | 2.0e-12 |
| 2,000 exits at once, to 22 committees | 21.5 hours, if a retirement takes 2 epochs | 83 | 1.0e-10 | 1.3e-10 |

Exits first stopped at a risk of 1e-9, and concentration then reached 1.06e-9. They now stop at 1e-10. The worst case found since is 2.5e-10, when three whole cohorts leave.

## Measurements

One run each at 200/s, on 4 cores that other scenarios shared. No transfer expired, the audits and history checks passed, and every leaver got its bond.

| Scenario | Moves | Longest extra wait of a moved account | Worst p99 of a 10 s window |
|---|---|---|---|
| `grow-committees`, 1 to 4 | 29 | 0.8 s | 0.67 s |
| `grow-committees-faults`: a cheater, and 7 leaders killed | 29 | 2.1 s | 1.9 s |
| `shrink-committees`, 4 to 2 | 21 | 0.8 s | 0.63 s |
| `shrink-committees-faults`: two cheaters, and 2 leaders killed | 21 | 1.2 s | 1.5 s |

Throttled validators, 4 in each committee: `bench --workload uniform` for 12 s at each rate, once, within one epoch. These clusters started with their count.

| Limit of each validator | 1 committee | 4 committees | Ratio |
|---|---|---|---|
| 4 Mbit/s up: highest rate with a p99 within 3 s | 950/s; 1,050 fails | 2,250/s; 2,500 fails | 2.4, below the target of 2.5 |
| 0.1 cores: highest settled rate | 3,970/s, with a p99 of 3.5-4.2 s at every rate | 11,280/s, with a p99 of 2.4 s | 2.8; neither was driven to collapse |

With 0.15 cores, one committee settled 5,500/s, but collapsed in the preceding step of 4,500/s, for an unknown reason. A cluster that had grown to 4 committees,
with those cores and 8 s epochs, sustained only 5,000/s, against 11,000/s without reshuffles.

One cluster went from 1 committee to 4 by `cluster add`, through an upgrade that doubled the fee, and then lost 8 of its 16 validators by exits. A gateway, `salvora watch` and
a TypeScript client with a feed ran throughout, from one checkpoint: 302 payments settled, both feeds had them all, and no call failed.

## Found by the simulator

It starts a shard, retires it and starts it again under its random faults. In 3 of about 20 seeds the retirement never ended: no slot move started while some committee counted as slow.
Only a lagging or stalled committee now delays such a move, and 80 of 80 seeds pass.

## Searches of the archive

Every search that could not show the payer's shard read all shards, and waited for ever for one without blocks. Late outcomes and orders now take an
inactive head as the proof that no later block matters. The search of an exported archive also took `slot mod capacity` for the first owner, and could call a paid transfer expired.

## What remains

| Gap | Design |
|---|---|
| A slot above 6 MiB cannot move, so its shard cannot retire, and exits then wait at 75% of the size | Import the records in ranges, each with its own digest |
| Over 256 deposits in one shard cause early refunds, which pin their slots | Queue such a refund for the slot's next owner |
| Clients dial only the URLs of the genesis, so founders relay for all later committees | Take URLs from the verified registry |
| Growth needs no load, and a retirement checks none | Delay a retirement while the mean rate exceeds what the other shards have sustained |
| A search of an exported archive reports `pruned` instead of `expired` if a shard retired during the transfer's validity | Accept an inactive header as the proof of the gap |
