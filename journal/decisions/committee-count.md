# A changing number of committees

## Problem

64 founders could choose at most 2 committees, for ever. With 40, a loss of 21% of the validators locked all other bonds.
[operations.md](../../docs/operations.md#number-of-committees) has the result.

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
For each epoch it computes the forgery and fork risk from the actual seats, by the premise that within a cohort no choice of scores beats the binomial tail.
A change of the count adds one strategy: the cohorts then have unequal parts in a
committee, and attackers can concentrate in the largest. The test takes the worst of 27 such placements for each committee.

| With `-production-admissions` | Time | Smallest of several committees | Highest risk | With concentration |
|---|---|---|---|---|
| 64 to 4,000 seats, 1 to 40 committees | 82 days | 99 | 1.8e-12 | 2.0e-12 |
| 2,000 exits at once, to 22 committees | 21.5 hours, if a retirement takes 2 epochs | 83 | 1.0e-10 | 1.3e-10 |

Exits first stopped at a risk of 1e-9, and concentration then reached 1.06e-9. They now stop at 1e-10. The worst case found since is 2.5e-10, when three whole cohorts leave.

`TestS27NoStrategyGainsFromTheChangeFrom64To4000To2000Seats -attack-seeds 20` samples that premise: it plays each strategy of `salvora-lab assignment` against the same root code,
without the time limit on admissions. The seeds vary the attackers and their scores, but not the epochs' randomness. No committee was forgeable, and attackers had at most 26% of the root.

| Strategy | Committee-epochs | Highest share of a committee | Over a third | Binomial expectation |
|---|---|---|---|---|
| `mimic` | 115,664 | 39% | 66 | 89 |
| `top-score` | 115,576 | 26% | 0 | 89 |
| `steer` | 115,642 | 27% | 0 | 89 |
| `rejoin` | 177,946 | 39% | 120 | 130 |
| `interleave` | 115,598 | 39% | 77 | 89 |
| `outlier` | 115,576 | 39% | 70 | 89 |
| `adaptive` | 115,598 | 40% | 78 | 89 |
| `remainder` | 115,642 | 38% | 67 | 89 |

The root takes exits by ID. When all 2,000 were requested at once, the rejoined attackers left last, and had 25% of the seats for some epochs. That is outside the assumption,
as attackers that simply stay would be, so the test requests 200 at a time. Their share then peaked at 22%.

## Measurements

One run each at 200/s, on 4 cores that other scenarios shared. No transfer expired, the audits and history checks passed, and every leaver got its bond.

| Scenario | Moves | Longest extra wait of a moved account | Worst p99 of a 10 s window |
|---|---|---|---|
| `grow-committees`, 1 to 4 | 29 | 0.8 s | 0.67 s |
| `grow-committees-faults`: a cheater, and 7 leaders killed | 29 | 2.1 s | 1.9 s |
| `shrink-committees`, 4 to 2 | 21 | 0.8 s | 0.63 s |
| `shrink-committees-faults`: two cheaters, and 2 leaders killed | 21 | 1.2 s | 1.5 s |

With `hold_chains`, on 3 cores, the two `-faults` scenarios passed again with 1.5 s and 1.7 s, and `live-upgrade-faults` with 1.8 s.

Throttled validators, 4 in each committee: `bench --workload uniform` for 12 s at each rate, once, within one epoch. These clusters started with their count.

| Limit of each validator | 1 committee | 4 committees | Ratio |
|---|---|---|---|
| 4 Mbit/s up: highest rate with a p99 within 3 s | 950/s; 1,050 fails | 2,250/s; 2,500 fails | 2.4, below the target of 2.5 |
| 10 Mbit/s up, the `home` class, in a later run | 2,500/s; 2,650 fails | 7,000/s, the highest tried | 2.8 |
| 0.1 cores: highest settled rate | 3,970/s, with a p99 of 3.5-4.2 s at every rate | 11,280/s, with a p99 of 2.4 s | 2.8; neither was driven to collapse |

The leader's uplink is the limit: in a committee of 4 it sends each block whole to 3 members, at 465 of its 500 kB/s, while they send 70.
The bytes that all validators received for each transfer explain both ratios:

| Uplink | Committees, rate | Shard proposals | Credit pushes | Root blocks and proposals |
|---|---|---|---|---|
| 4 Mbit/s | 1, 900/s | 488 | 0 | 25 |
| 4 Mbit/s | 4, 2,250/s | 710 | 46 | 215 |
| 10 Mbit/s | 1, 2,300/s | 481 | 0 | 10 |
| 10 Mbit/s | 4, 6,500/s | 563 | 27 | 68 |

With 4 committees, three quarters of the payments also put a credit in a second block. The other extra bytes are a fixed cost for each block, which a root of 16 and small blocks make large at 4 Mbit/s.
That repetition at 4 Mbit/s was worse than the first run: 2,250/s had a p99 of 5.9 s, and one committee failed at 1,000/s. So the target is missed at that uplink.

With 0.15 cores, one committee settled 5,500/s, but collapsed in the preceding step of 4,500/s, for an unknown reason. A cluster that had grown to 4 committees,
with those cores and 8 s epochs, sustained only 5,000/s, against 11,000/s without reshuffles.

One cluster went from 1 committee to 4 by `cluster add`, through an upgrade that doubled the fee, and then lost 8 of its 16 validators by exits. A gateway, `salvora watch` and
a TypeScript client with a feed ran throughout, from one checkpoint: 302 payments settled, both feeds had them all, and no call failed.

## Found by the simulator

It starts a shard, retires it and starts it again under its random faults. In 3 of about 20 seeds the retirement never ended: no slot move started while some committee counted as slow.
Only a lagging or stalled committee now delays such a move, and 80 of 80 seeds pass.

## After the founders

The Go client dialed only the genesis's URLs, so founders relayed for all later committees, and a running client stopped when they had left.

| Option | Result |
|---|---|
| Take the URLs from a node's status | One liar could replace every entry node |
| Download the verified registry in each epoch | An epoch's whole state for each client, also for one payment |
| **Download it when a status shows that over a quarter of the seats are unknown** | Chosen. A false status costs one download in an epoch. |

A validator chooses its URL, so on a public network the client dials it only at a public IP address. `TestClientsContinueAfterAllFoundersHaveLeft` stops all four founders, and then pays and audits.
A new or idle client that knows no living node still needs a URL, as the TypeScript client always does.

## Deposits in a retiring shard

Over 256 unclaimed deposits cause refunds, and a queued refund pins its slot, so a payer that deposited each refund again prevented a retirement. Queueing such refunds for the slot's
next owner would need an unbounded queue. A retiring shard now refuses deposits from 128 unclaimed ones on. Unit tests cover the rule; no cluster has run the attack.

## Searches of the archive

Every search that could not show the payer's shard read all shards, and waited for ever for one without blocks. Late outcomes and orders now take an
inactive head as the proof that no later block matters. The search of an exported archive also took `slot mod capacity` for the first owner, and could call a paid transfer expired.

## What remains

| Gap | Design |
|---|---|
| A slot above 6 MiB cannot move, so its shard cannot retire, and exits then wait at 75% of the size | See below |
| Growth needs no load, and a retirement checks none | Delay a retirement while the mean rate exceeds what the other shards have sustained |

One payer can make such a slot (computed): with about 73,000 open holds, whose deposits return, or with the replay records of roughly 1,000 lasting transfers/s. A throttle was [built and rejected](../bugs/bug-oversized-slot.md). These designs were only considered:

| Design | Obstacle |
|---|---|
| Split the copy over several messages | It only raises the bound: a freeze lasts 12 root blocks, and an import takes 32 KiB a block |
| Copy and import key ranges | One payer's holds share their prefix, so no range splits them. A hot slot's replay records can grow faster than the import. |
| Freeze first, for as long as the import takes | It would end, but the slot's other accounts wait for minutes, and no hold expires meanwhile. Each new leader of the destination must get the records again. |
| Limit the holds of a slot | One payer could then deny holds to all accounts of its slot |

## Time to a takeover

If one party takes every new seat and nobody leaves (computed):

| Seats | A third, from no seats | A third, from a fifth |
|---|---|---|
| 64 | 16 hours | 7 hours |
| 1,000 | 10 days | 4 days |
| 4,000 | 42 days | 17 days |
