# The root's path: what could be removed, and what could not

## Questions

A typical payment in `wide` takes 1.45-1.65 s, against a goal of 1.2 s. Faulty root leaders set the tail. With a quarter of the machines cut off, the root fell to 1 block/s.

Every figure is **simulated**, with `mixed`, `wan`, 40 shards, a root of 400 and the measured CPU costs (x2.4), unless it says otherwise. No run on real processes has isolated these changes.
The runs span the commits around 8466af15. Its [patch](root-path-simulation.patch), which the other patches need, presets the capacities, which saves a minute of warm-up. `TRIAL=weight=N` charges each transfer N times, `noweak` gives `weak` machines
the hardware of `home`, and `cutleaders` puts five consecutive root leaders into the cut. `--log` and [root-trace.py](root-trace.py) time the hops.

With 1,000 validators and 15,000/s at a weight of 4, d197c9fd's root gives a p50 of 1.45 s and finality after 569 ms. That matches the [measured run](time-breakdown.md).

## The slow root with a quarter cut off

Two feedback loops caused it in simulation, and [both are fixed](../bugs/bug-k15-root-stalls-in-a-cut.md). On real processes it is still slow after the healing. The first guesses were leaders that return behind the chain, and their catch-up traffic.
In two simulations with returning leaders, each of them kept its run.

## The typical payment

Mean ms from the start of a build to the finalization at half of the members, over about 47 views of 440 validators. Each pair has the same leaders.

| Change, alone | Seed 2 | Seed 3 | Seed 4 | Verdict |
|---|---|---|---|---|
| None | 495 | 498 | 517 | |
| Receipts rank the relays of root proposals | 478 | 487 | 508 | **Kept.** It deletes an option. A leader gets 67 more messages in each view. |
| The leader checks headers in 12 batches per round instead of 4 | 488 | 495 | 507 | **Kept** |
| Four collectors, two of them fast ([patch](root-path-collectors.patch)) | 468 | | | Not kept: a quarter more root messages, and the four fastest monitors collect in every view. A third of the time one of them is a `desktop` (computed). |

The p50 of those runs fell by 2-14 ms with receipts, and changed by -11 to +4 ms with the smaller batches. Their committees of 11 include a saturated one, so they give no usable p99.

| Other trials, one seed each | Result |
|---|---|
| Each shard leader times its block to reach the root just before a round, from its own certificates' latency plus 100 or 150 ms ([patch](root-path-phase-lock.patch); 760 validators) | p50 1,366 and 1,362 ms instead of 1,405; p99 1,812 and 1,746 instead of 1,822. Not kept: see below. |
| Rounds of 200 ms (1,000 validators) | p50 1,386 ms instead of 1,379. Finality took 562 ms instead of 520, and `home` machines used 135 ms/s of their 150. |
| Collectors send to the fastest members first | Finalization after 503 ms instead of 510 (medians), which is within the noise of that run |

**The phase lock gains little because credits miss it.** All leaders then build at about the same time, so most credits wait a whole round for the payee's block. That returns most of the saved wait for the root.
It also makes the validators of one host execute together, which cost [aligned blocks](../decisions/block-alignment.md) 40 ms on real processes, and the simulator cannot show that.

### What stands in the way of 1.2 s

About 20 ms were removed, of the 250 that are needed. In the trace of 1,000 validators:

| Step | ms | Of that, two hops | The rest |
|---|---|---|---|
| Build, until two thirds have the block | 179 | 110 | The build, and a `desktop` leader's upload of 220 kB |
| Their votes | 46 | | The quorum of 267 needs nearly every fast member, or a `home` machine, which checks for 62 ms |
| The notarization | 148 | 110 | A collector receives and sends 400 messages |
| The finalization | 180 | 110 | The same, and each member's check of the notarization |

The hops are computed. No remainder is large, and each needs another trade: more messages, fewer checks, or leaders from the `rack` class alone, which cheaters can claim.
The largest known gain is still the 100-130 ms of aligned blocks with an exchange of credits.

## Faulty root leaders

A successor that skipped the last view but one of a run sent no heartbeat, and [lost its run](../bugs/bug-root-successor-skips-its-heartbeat.md). That is fixed.

| A tenth and the root leader, once in 44 s (440 validators, 16 shards, one seed) | Time from the last block's build to the next | Worst committee's p99, s |
|---|---|---|
| Killed | 0.5 s | 1.48 |
| Cut off | 1.25 s | 2.87 |
| Cut off, with a timeout of two views instead of three | 0.96 s | 3.1 |

In the last two rows the slowest payments belong to a shard that lost two leaders in a row. These views are shorter than those of `wide`, where the timeout is about 0.3 s longer.

**A timeout of two views is not kept.** Under the root attacks of `cheating-fifth` (300 validators, 10 shards, 70 s), the worst committee's p99 was 5.3 and 7.0 s instead of 5.1 and 7.7.
With a third of the machines stalling and 3.2 times the CPU costs, it lost no run, but the p99 was 5.2, 3.3 and 4.6 s instead of 4.3, 3.1 and 4.6.

### What stands in the way of 3.5 s under attack

With all changes, those two attacks give **5.0 and 8.1 s**, as before. Attackers were drawn for 32 of the 76 runs, against an expected 29%, and each seed has a streak of five.
An attacker's run lasts 0.9 s at the median. False reports and timeouts shortened 30 of the 44 honest runs, to a mean of 2.8 and 1.9 s.

The monitors are the next leaders. So before a streak, its attackers shorten the honest runs, and within it they keep each other's runs longer.

| Considered | Why not |
|---|---|
| A leader that stays until it fails | Members can disagree on whether a run failed. A false report would then remove honest leaders until an attacker leads, and that one stays. The deadlines of seeds, complaints and nominees count runs. |
| Two consecutive runs for each leader | It halves the draws, but each failure then needs a second nullification, and false reports end both runs |
| Leaving absent leaders out of the schedule | The draw already passes over those that the root state lists. One that fails later costs 0.2-0.3 s, or 0.4 s with 29% of the root absent. |
| Ignoring monitors whose reports no majority has joined | A censor can make four honest monitors report alone, and so disable them |
| Members judge a header that a monitor broadcasts | False reports would end, and so would the protection of a streak. It is the most promising design, and was not built. |
