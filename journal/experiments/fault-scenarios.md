# Fault scenarios on real processes

The simulator has no CPU limit, sockets or real client, so it cannot show what a backlog does after a fault.
`salvora-lab scenario` can. All figures are measured, on one 32-core virtual machine that other jobs kept at a load
average of 50 to 385. That noise exceeds most effects below, and no comparison has the three alternating runs that a
speed claim needs.

## Design choices

| Question | Options | Choice |
|---|---|---|
| Partitions | Firewall rules need root. A proxy for each link doubles the sockets. Dropping messages above the transport skips its timeouts and redials, which are part of the time to resume. | Block writes below TLS, with TCP's retransmission delays |
| Resume time | The first settlement after healing flatters: payments that were final before the fault settled 0.25 to 0.75 s after healing in runs whose new payments took 5 to 8 s. | The slowest committee's first cross-committee payment sent after the recovery began, in both directions |
| Placing attackers | Assignments after genesis depend on measured scores, so they cannot be predicted. | Members whose cohort has not moved by the start epoch |
| Final blocks | Validators prune them after two checkpoints. | Download them during the run |

## What the runs found

No run lost, reversed or duplicated a payment, and every finished audit equaled the supply. The first runs had only the
benchmark's own replay and audit; the later ones also had the history checker. Every failure was one of liveness.

1. **A shard livelocked on its backlog.** In the first `kill-tenth`, one shard timed out 19 leaders in 70 s, and 54,953
   payments expired. Each new leader verified all forwarded transfers on its event loop, ahead of the votes on its first
   block. Verification now runs in the background. In `kill-all`, leader timeouts after the restart fell from 57 to 4,
   and expired payments from 116,818 to 0. A limit on each forwarder was rejected without being built: the total still
   grows with the number of forwarders.
2. **Members timed out leaders that were loading their state,** as they were themselves. That caused the remaining 4
   timeouts. Members that replayed root blocks after a partition also ended a term 0.5 s after its first block. The lag
   now stands still without recent state, and cannot run ahead of local time.
3. **Empty blocks raised the block size limit** to its maximum just before the backlog arrived. It now grows only to twice
   a certified block. This came from reading the code; its gain was not measured alone.
4. **The client resent every unresolved transfer every 3 s.** A budget now ties resends to progress. I took this for the
   main cause of slow drains, which was wrong: with changes 2 to 4 together, `drain-backlog` resumed in 7.8 s instead of
   8.5 s, in simultaneous runs.
5. **The client livelocked on its own scans.** Its proofs stayed near root height 145 for 30 s while the chain went on.
   A scan of the backlog outlasted its 100 ms ticker, which leaves about one response for each scan. The pause now grows
   with the scan. `drain-backlog` then resumed in 3.1 s (5.0 and 7.8 s before), but that build also had faster signature checks.
6. **Starting 100 processes in turn** took 0.7 to 1 s of the resume time, and more under heavy load. In parallel it took 0.3 s.

## Every run of `kill-all`

4 x 25 validators at 5,000/s. None met the limit of 5 s, and none had the machine to itself.

| With changes | Load average at the end | Resume time | Expired of 400,000 | p99 of the first 10 s, before the fault |
|---|---|---|---|---|
| none | 139 | 78.2 s | 116,818 | 1.3 s |
| 1 | 176 | 19.3 s | 0 | 2.4 s |
| 1-4 | 158 | 9.4 s | 29,795 | 15.3 s |
| 1-4 | 219 | 15.7 s | 239 | 1.4 s |
| 1-5 | 385 | 38.1 s | 145,721 | 27.0 s |
| 1-5 | 89 | 5.5 s | 0 | 1.0 s |
| 1-6 | 53 | 10.5 s | 0 | 1.3 s |
| 1-6 | 110 | 6.7 s | 0 | 1.4 s |

In the 5.5 s run, the root finalized again after 2.3 s, the shards proposed after 3.2 to 3.9 s, and the backlog was gone
after 7.3 s. The load generator used 1.1 cores while draining. Each validator has its own session, and Linux shares a
saturated machine equally among sessions, so the generator probably gets far less than that; this is not confirmed.

A later run on commit f6760f1 resumed in 5.7 s. Its logs show the root caught up 1.9 s after the restart, and three
shards proposing at 2.6 s. The fourth shard's leader first proposed at 4.1 s and was timed out; the next one led at 4.9 s.
The likely cause is that all 100 processes replay their block logs since the last snapshot at once; it was not profiled.
A run on 1fa5f8b resumed in 3.8 s, the only one within the limit. No change in between addressed recovery, so the miss stands.

## Other failed runs

The first `isolate-committee` resumed in 5.1 s, and later runs in 3.0 and 3.5 s. It also required audits to finish during
the cut, and they timed out in all three runs. The root had finalized a block of the isolated committee after the cut. Its
members hold that state but may not serve it (S4), and the other shards keep their states for older root heights only for
seconds. For a time the scenario allowed those audits to time out. It requires them again, because the client now hands
the finality proof to the isolated members ([user-latency.md](user-latency.md)).

On machines whose ephemeral ports start at 16384, six of twelve scenarios failed because an outbound connection had taken
a validator's port. Local ports now end below the machine's own ephemeral range, and all six then passed.

## Runs at b6a9f79

Workload `retail` on 8-core AMD EPYC virtual machines: one for up to 40 validators, and four for 100. All met their limits.

| File in `scenarios/` | Validators, rate | Settled | Reshuffles | Longest resume time |
|---|---|---|---|---|
| `kill-all-repeatedly` | 4 x 10, 1,000/s | all 70,000 | 7 | 2.3 s |
| `split-committee` | 4 x 10, 1,000/s | all 80,000 | 10 | 0.4 s |
| `isolate-committee` | 4 x 10, 1,000/s | all 60,000 | 8 | 1.6 s |
| `split-root` | 4 x 10, 1,000/s | all 75,000 | 7 | 1.3 s |
| `pause-leaders` | 4 x 10, 1,000/s | all 75,000 | 9 | 0.6 s |
| `wipe-disks` | 4 x 10, 1,000/s | all 65,000 | 8 | 1.2 s |
| `roll-back-disks` | 4 x 10, 1,000/s | all 65,000 | 8 | 1.5 s |
| `drain-backlog` | 4 x 6, 5,000/s | all 225,000 | 3 | 4.3 s |
| `kill-tenth` (commit 4c77b1a) | 4 x 25, 5,000/s | all 550,000 | 6 | 0.8 s |
| `kill-all` | 4 x 25, 5,000/s | all 400,000 | 4 | 4.8 and 4.1 s in two runs |

In `isolate-committee`, payments between the other committees had a p99 of 0.6 s during the cut.

## Runs at 4970955

[format-1-results.md](format-1-results.md#fault-scenarios) has the figures. Four clusters ran at once on 32 Zen 5 cores, with under 1% steal time.
`isolate-committee` **failed**: payments between the other committees had a p99 of 6.84 s, against 3 s. That was a scheduling
error. One cluster of 400 validators stopped during the cut, with 66% system time, and another started. Those payments then took up to
5.5 and 7.4 s, and under 1 s otherwise. `roll-back-disks` had 5.5 and 7.3 s in the same windows, in the first of them without any fault.
