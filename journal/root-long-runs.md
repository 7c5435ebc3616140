# Long root runs

## Problem

Attackers were 31% of the root's leaders. A faulty run cost about 0.9 s, an honest one lasted 1.3 s, and one false report halved it.
So several faulty runs in a row were common enough to set the p99. Only two successors could report an omission, and headers reached only four leaders.

## Design (changes L3 and L4)

**A leader that works keeps its run for 16 views.** L4 limited runs to 1 s to bound the harm of one leader. But each new run is another draw for
the attackers, and a nullification already ends a whole run. Four times fewer draws divide the time lost to failed runs by about four.
That is sound only if a faulty leader loses its run and an honest one does not:

| Attack | Rule | Test |
|---|---|---|
| The leader omits headers, or others claim so | The next 15 leaders monitor it. Eight reports end its run after one block, and each missing report doubles that. A report carries no header, because any fresh one passed the members' check. | `TestL3EachMissingOmissionReportDoublesARun` |
| A shard leader sends its headers only to the monitors | Unless most shards are affected, a monitor first forwards the header. | `TestL3OmissionOfFewShardsCountsOnlyAfterForwarding` |
| A shard leader gives its resignation only to a faulty monitor | A reported certificate needs a quorum of members. The first version missed this. | `TestL4WithheldResignationEndsNoRootRun` |
| Blocks are notarized but not finalized | Four such blocks end the run. | `TestL3RunWithoutFinalizationsEnds` |
| Both collectors inform only the leader | Without a later certificate, the leader broadcasts for the rest of its run. | `TestL4CollectorsThatInformOnlyTheLeaderCostNoView` |
| The leader omits a nominee's vote or a sample's reports | Those deadlines wait for another leader's block. | `Test...OneRootLeaderCannot...` |

The voting rules are the same for any run length.

## Results

Simulated with `simulate-scale --hardware mixed --round 333ms --warm-up 50s --attackers 0.2` and the behaviors `slow-root-leader`, `censor-headers`,
`isolate-root-leaders`, `false-omissions`, `omit-votes` and `fake-capacity`. Figures are the worst committee's p99, in seconds. Other components changed
between the first three rows.

| 200 validators, 4 shards, a root of 160, 200/s for 100 s | Seeds from 1 |
|---|---|
| Before | 3.3, 4.0, 6.5, 4.2, 2.7, 6.3 |
| First version: runs of 16, nine reports | 2.4, 2.5, 2.6, 2.1 |
| The same at d0f249c | 2.3, 4.7, 3.0, 2.4, 3.4, 4.9 |
| That with runs of 4 | 3.8, 3.0, 3.1 |
| **Runs of 16, eight reports** | 3.5, 2.2, 2.9, 2.8, 3.2, 3.5 |

The first four seeds were misleading. In the run of 4.7 s, attackers were half of the monitors for most of an epoch. Six honest reports then left
a faulty leader eight views.

With a root of 400 and nine reports, 10 shards went from 3.7 to 2.5 s, and 40 shards from 4.1 to 3.5 s (one run each).

## Costs

- A restarted member abstains for four times as many views, and a raised timeout takes four times as long to fall.
- A silent nominee is skipped after 2-6 s instead of 2 s, and a sample closes after 6-8 s instead of 6 s.
- A shard leader sends each header to 17 members instead of 4.
- A leader that stays just within the timeouts keeps its run for up to 8 s.

## Rejected on paper

- **Excluding failed leaders.** The root is drawn again in each epoch. Of 200 attackers, few lead twice in 5 minutes.
- **Returning to a leader that served well.** Attackers know the schedule, so they can serve well just before a colluder fails. Members can also
  disagree on whether a run failed.
- **Judging a header's age by its timestamp.** A colluding shard leader can withhold an old header.
- **A shorter timeout for the first view.** It would save 170 ms for each faulty leader, but after a stall an honest block of 120 headers already timed out at some members (simulated).
