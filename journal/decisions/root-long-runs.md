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

## Windows that were sized for runs of 4 views

### Key complaints

One run outlasted the time for complaints, so one faulty leader could get a key with invalid shares confirmed. With epochs of 8 s that was
already true of 4-view runs. The cause was that holders learned of complaints only from blocks.

A holder now sends its complaints to the next 15 leaders, which relay them to all holders. A holder withholds its share of the confirmation while
it knows a valid complaint that is not recorded. Omission therefore only delays the key. Without a faulty dealer, no message is added.

| Attack | Rule | Test |
|---|---|---|
| Leaders omit complaints | Holders withhold the confirmation | `TestS14OmittedComplaintBlocksTheConfirmation`, `TestS14UpcomingLeaderRecordsAComplaint` |
| A leader advances the root's clock past the window | Holders also wait half of it by their own clocks | `TestS14FastRootClockLeavesTimeForComplaints` |
| A colluder blocks the key with a complaint that it hides from leaders | Complaints are signed operations, which holders forward and any leader proposes | `TestS14ComplaintThatItsSignerNeverSubmitsBansTheDealer` |
| False complaints | One failed check for each holder or relay and key | `TestS14FalseComplaintsCostOneCheckAndBlockNoKey` |

The first version had holders submit each other's complaints to the operation pool. It passed the beacon's tests, but that pool takes only a
sender's own operations. Leaders now take complaints from the beacon, so forged operations do not delay them either.

| Rejected on paper | Reason |
|---|---|
| A window of 4 runs | The first epoch waits for the key, and 16 s exceed a short one |
| Runs of 4 views during the window | Every renewal pays in nullifications and in draws of faulty leaders |
| Monitors report omitted complaints | Forwarding and reporting take about 1 s, the whole window of an 8 s epoch |

An outbound-only holder that has left the root since the generation started may have no connection to a relay, and then misses the complaints.

### Overdue seeds

A leader sees the seed before it proposes it. With epochs of 8 s, a seed was overdue after 4 runs instead of 16, so about five faulty leaders in a row
gained a new draw: 0.3% of epochs if 31% of the leaders cheat (computed). Another key may now sign that seed only after 8 runs, which gives 0.01%.
In exchange, an epoch of 8 s whose key has really failed lasts about 32 s instead of 19 s (computed). A large root [now needs 23](../bugs/bug-k26-forged-operations.md#withheld-seeds).

### Silent nominees (changes L4)

Three nominations take up to 14 s. The root now announces the current nominee once a term of 20 s is 4 leader timeouts overdue. With only silent nominees,
a term lasts 28.25-28.5 s at each of the 16 offsets in a run (simulated). A root leader gains nothing by omitting the vote, because the same nominee leads.
At the regular pace the first nominee is still skipped in time, but a silent second or third one can now get the term, which costs one leader timeout.

The limit scales with the round. At 500 ms it is 37 s; it was 48 s, and 32 s with 4-view runs (computed).

| Rejected on paper | Reason |
|---|---|
| A limit of 30 s for every round | At 500 ms, half of the silent first nominees would lead |
| A new draw at the limit, or later nominees that wait for no new run | One root leader could choose among the draws |
| Terms of 15 s | A third more handovers without any fault |

### Windows that are unchanged

| Window | Leaders at 250 ms | Effect of omission |
|---|---|---|
| Dealings and confirmation, 2 epochs each | At least 4 for epochs of 8 s | The generation restarts, and the old key stays |
| Readiness, until 1.5 epochs | About 3 for epochs of 8 s | No deadline passes a served shard to a committee without a ready quorum |
| Late votes of a sample | At least 2 | One missed sample |
| Heartbeats | 2 in an epoch of 8 s; 8 before a release | That epoch's missed samples are not excused |
| Proofs of misbehavior, valid through the next epoch | At least 2 for epochs of 8 s | The operation expires |
| Freeze of a slot move, 12 blocks | 1, but monitors report omitted headers | The move aborts |

## Independent check of the lower horizon (S6)

The [argument](../experiments/core-review.md#the-lower-horizon-changes-s6) holds. A member leaves a run only by a notarization of its last view or by a nullification.
The poll rules out the first. A nullification up to the polled view plus 1 would cover the finalized view, and a later one was formed after the nonce.
Pipelined proposals stay within the run, held notarizations count in a poll, and a new nonce resets the horizon.

`TestS6LoweredHorizonCoversEveryEarlierProcess` enumerates every polled view, finalized view and earlier certificate in three runs. It fails if the rule
accepts a finalization of the polled view, or one in a later run.

Both horizons assume that a poll's quorum and a certificate's quorum share an honest member with an intact log. A member with a restored disk signs
polls before it has caught up, so such members and the faulty ones together must stay below a third.

## What cheating monitors can do

With 11 of its 15 monitors cheating, a faulty leader can omit headers for its whole run. That is 0.03% of the runs if 31% of the candidates cheat (computed).
Five cheating monitors halve an honest leader's run, and eight end it after one block.
