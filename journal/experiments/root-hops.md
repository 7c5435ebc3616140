# The hops of a root view on busy hosts

## Problem

On 1,000 processes, root finality took 0.84 s, twice its simulated time. With rounds of 250 ms the root made 2.2 blocks a second, and omission
reports ended the runs of honest leaders. No run had timed a view's hops. Now `cluster up --debug-log` does, and `root-trace.py` merges the logs.

Measured at 850d7266: `wide`, 60,000/s, 192 Zen 3 cores that were 80-90% busy, one run. Times are ms after the leader began to build, as the median
over views of the member at two thirds.

| Built and sent | First fragment | Assembled | Voted | Quorum at a collector | Notarization sent, received | Finalization sent, received | Final at a follower |
|---|---|---|---|---|---|---|---|
| 132 | 289 | 364 | 471 | 544 | 571, 654 | 800, 891 | 946 |

A computation took about five times its CPU time: 62-73 ms for 40 shard certificates. No single hop was the cause.

**Wrong guess.** We took the omission reports for false alarms of slow monitors, and designed a rule that counts views instead of time. The trace showed
that the reports were true. In each of those runs the leader got its own notarizations 0.5-1.5 s after the members, and built blocks with 0 or 1 headers.
It received 400 votes in each view as the backup collector, and votes precede headers in its inbox. That also happened with rounds of 500 ms.

`simulate-scale --cpu-factor 2 --added-round-trip 25ms --fault stall:33%@0s` gives 718 ms with the same proportions. It has no contention between
validators and no priorities in an inbox, so it shows neither that overload nor what saved CPU time is worth on shared hosts.

## Changes

| Change | Effect |
|---|---|
| Check groups (below) | 4,000 certificate checks in a round instead of 10,680. A `desktop`'s mean CPU fell from 0.131 to 0.103 cores and a `home`'s rose from 0.076 to 0.081 (busy simulation). Finality: 718 to 699 ms. |
| The leader gets a vote only if the notarization is a round late | 400 fewer messages and one aggregation less in each of its views |
| Collectors change with each view | None has over half of the views; before, three had all. Three faulty ones delay a view by a round, in 2.7% of the views if 30% of the candidates cheat (computed). |
| Collectors start their broadcasts at different members, and verify seven eighths of a quorum ahead | With the row above, no change in the busy simulation: 699 and 706 ms |
| The leader verifies the headers of the last block interval as they arrive | Building takes 11 ms instead of 24 (simulated) |
| All but the last | Finality takes 456 ms instead of 510 (simulated, ordinary costs, one run) |
| Followers' shares are compressed | 27.4 kB instead of 30.6 for one loaded block |
| A block may hold six headers of each shard instead of four | One block takes the backlog of a lost run. No change of the p50 or p99 in one slow simulation. |

Measured on 1,000 processes with the first five rows, and other commits' changes (one run each):

| Hosts | Root blocks/s | Finality, ms | Runs lost to omission reports | Settled p50, s |
|---|---|---|---|---|
| Zen 3, before | 2.2 | 973 | 6 | 2.88 |
| Zen 3, c2a278e4 | 2.3 | 860 | 0 | 2.15 |
| The same with one shard block in each round | 3.1 | 737 | | 1.77 |
| Zen 5, d0c91f20 | 3.3 | 696 | 0 | 1.57 |

In the last run a block was sent after 80 ms, assembled after 285, had its votes after 352 and was notarized after 512. Blocks under 10 kB were assembled
about 120 ms after they were sent, and the usual 32 kB after 205 ms. **So bytes are the largest removable cost**, and the six hops alone take about 420 ms there.

**Verifying ahead can backfire.** With threefold CPU costs and 70 ms more round trip, the p50 was 1.78 s without it, and 1.86 s when a leader verified every header
while it waited for a notarization: that leader fell behind and lost its run. Starting from the expected notarization gave 1.76 s (simulated, one run each).

The full size, 40 x 100 with a root of 600 at 60,000/s, simulated for 13 s with one reshuffle. A trial build preset the capacities: without them the first epoch took 68 s.

| Shard blocks in a round | p50, s | Worst committee's p99, s | Reshuffle |
|---|---|---|---|
| Two | 1.19 | 1.83 | Invisible |
| One | 1.33 | 2.12 | Visible |

## Check groups

A group checks a part of each block, and a notarization needs 59% of each group. The probabilities are computed for 4,000 validators, a fifth of them cheating.

| Option | Checks of 40 at a member | Added risk in an epoch | Verdict |
|---|---|---|---|
| The slowest third is exempt (before) | 40 or 0 | None | Kept up to 260 seats. It depends on noisy probes. |
| Six groups of 100, 55% | 7 | 3e-12 for one draw | Twice the risk of all else |
| Six groups of 100, 59%, four draws | 7 | About 2e-14 | |
| **Five groups of 120, 59%, four draws** | 8 | 1.2e-17 | Kept |
| Groups among the fastest two thirds | 20 or 0 | | Cheaters fake that rank, and then hold a third of each group. Needs a fallback. |

With exactly a quorum up, one draw lacks some group's quorum in 9% of the epochs, and a halted root never reaches the next draw. So runs use four draws in
turn, which all fail in 8e-5 of those epochs, and in 1e-12 with 72% up. A new draw for each run would multiply the risk by the 450 runs of an epoch.

The price is that `home` members check again: a round costs them about 9 ms instead of 5.3 (`BenchmarkRound`).

## Omission reports

The monitors stay, because a leader that is a second behind should be replaced. Two ways for a slow machine to cause a false report are closed.
A monitor that got a block only after its notarization counted that wait, and a pause of the leader or the monitor counted too.

| Option | Verdict |
|---|---|
| **A header's age stops at the block's arrival, at its certificate's, or a round after the previous block's** | Kept. A leader that is late gains that time, but the view's timeout bounds it. |
| A header must be in the fourth block after the last notarization that preceded it | No clock, but a censor is replaced a round later, and one that also slows its views delays headers by 1.75 s |
| Monitors broadcast the header, and all members judge | One honest monitor suffices, but detection takes 1.25 s |
| A monitor's clock that stands still during its pauses | Built and deleted: no test told it from the first option |

The worst committee's p99 in seconds, for 300 validators, 6 shards and a cheating fifth with false capacities, over 60 s (simulated, one seed):

| Attackers | Before | With groups, collectors and this rule |
|---|---|---|
| Delay headers by 400 ms, blocks and certificates by 200 ms, report falsely, and stop | 2.03 | 1.86 |
| Delay headers by 600 ms and blocks by 200 ms | 1.96 | 2.10 |
| Never propose, and withhold certificates | 2.36 | 1.96 |
| Censor headers | 2.28 | 2.02 |

Monitors used to skip the first block after a lost run, in case its leader was late. Lateness no longer counts, so each further censor keeps one block instead of two.
For 150 validators under the root attacks of `cheating-fifth`, the worst p99 went from 2.25 to 2.03 s for one seed, and from 1.77 to 1.96 s for another (simulated).

## Leaders that stop

A member ends the run at once if its connection to the leader closes. `kill-tenth-wide-small` then had a worst committee's p99 of 1.08 s (measured, one run).

A leader that stops with open connections costs the timeout. These are the worst p99 in seconds when each cheating leader stops after 1 s (simulated, two seeds):

| Wait for a proposal | Worst p99 | Verdict |
|---|---|---|
| 1.5 timeouts from the view's start | 2.46, 2.32 | |
| **One timeout** | 2.07, 1.96 | Kept |
| Two thirds of a timeout, which is twice a view | 1.79, 1.65 | On real hosts, proposals came up to 2.3 times an idle view late when the load began |

## Two silent leaders (K29)

No heartbeat can show that a successor will propose, and it cannot sign its block early: if the slow view then succeeds, it has spent its first view.
So the leader after a silent one gets twice the usual time of a view instead of three times, and at least 190 ms instead of 500. On a simulated wide-area
network, two silent leaders cause a gap of 1.01-1.30 s instead of 1.29-1.49 s (10 seeds). The next leader has the full timeout again, so an overload cannot
fail all runs. The second attack above gave 2.34 s with this change, on another schedule.

## Rejected on paper

- **A child's notarization as the finalization.** It halves the votes, but finality then waits a round instead of two hops, and every client's proof changes.
- **Sending the block without relays.** 400 copies of 29 kB take a `desktop` 1.9 s. The two hops take about 185 ms (simulated), half of it for uploads.
- **A leader that verifies after it sends.** Each cheating shard leader could end an honest run, and no proof would name it.
- **A successor that extends its predecessor's last proposal.** It would save a notarization's time less a round, once in 16 views. A predecessor could send that block to the successor alone, and cost it its run.
- **A first proposal of the next epoch before the closing block is final.** The restart rules assume that no later epoch has begun by then.
- **No fsync before a notarize vote.** Appending the block, the fsync and the signature took about 16 ms together, and the detection of a reverted log relies on it.
- **Three unnotarized proposals instead of two.** It would keep 250 ms on slow hosts, but those lack the CPU time for more blocks, and a faulty leader could make its blocks a view older.
- **Smaller headers.** Of about 385 bytes, a derived `claims_hash` would save 32, four-bit positions and claims about 54, and slot loads 30. After compression that is about a fifth, or 20 ms. Huffman coding alone saves 7%.
