# Certification latency under load

## Problem

With [sorted runs](ledger-state.md) and [coded blocks](block-dissemination.md), a committee carried 6,000 transfers/s, but
its commit p99 was 2.5-5.6 s against a [roofline](../experiments/roofline.md) of 1.6-2.2 s. A trial build logged every vote's arrival.

All figures are measured with `retail`, `--hardware mixed --network wan`, two shards of 3 million accounts and six 8-core
virtual machines. Each is from one run, and rates are per committee. Runs without an audit say so.

## Findings

| Finding | Evidence | Change |
|---|---|---|
| A leader with 0.5 cores is the bottleneck | Median certification per term was 0.6-1.9 s, against 0.5-0.8 s for most leaders with 2 cores | Loaded shards draw strong leaders |
| A leader verified about 30 signatures at a time | They cost three times as much each as in a batch of 512 | Batches across senders, completed just before a block |
| Movers are part of the quorum | 60 of 100 members can keep up, 55 must vote, and up to 15 of the 60 are moving | Sync yields to a due vote |
| A mover's replay took 0.45 of its 0.5 cores | Its votes had a p90 of 0.5-1.2 s, against 0.35-0.42 s | Replay is spread over 3/4 of the epoch |
| Credits missed a round | They became final just after the block that was timed for that round | A small credit block follows it |
| Load arrives under a slow leader | One with 0.15 cores took 8 s for 72 transfers, and 21,297 transfers expired | Slow members never lead, and an outgrown leader is replaced |

## Results

The first three changes and the timing of blocks to the root's rounds (fa4f0b4) were measured only together.

| Committees | Build | Round, ms | Rate/s | Commit p99, s | Settle p99, s | CPU, µs | Received, B | Sent, B |
|---|---|---|---|---|---|---|---|---|
| 2 x 100 | Before them | 500 | 6,000 | 4.7 | 5.8 | 27.3 | 229 | 2,440 |
| 2 x 100 | Only the timing, varied; epochs shortened | 500 | 6,000 | 5% expired | | 38.2 | 423 | 2,887 |
| 2 x 100 | With them, no audit | 400 | 6,000 | 17.9 | 19.0 | 32.1 | 278 | 2,343 |
| 2 x 50 | With them, no audit | 400 | 6,000 | 1.9 | 3.2 | 31.0 | 222 | 2,229 |
| 2 x 50 | The same | 400 | 9,000 | 2.1 | 3.3 | 25.8 | 220 | 1,914 |
| 2 x 50 | With credit blocks, no audit | 250 | 13,000 | 2.9 | 3.9 | 22.3 | 221 | 1,733 |
| 2 x 50 | All changes (cefd820); 190 s, three switches | 300 | 9,000 | 3.3 | 4.1 | 26.7 | 328 | 1,846 |

CPU is per transfer per member. Received bytes are the median member's per transfer, and sent bytes the busiest member's. The
runs with about 220 B had one switch. Snapshot downloads count as received bytes too.

In the last run, 7 of 19 windows of 10 s had a settle p99 within 3 s. A leader with 0.5 cores was replaced within 2 s, without
a timeout. Pacing the replay gained less than hoped: the votes of movers with 0.5 cores still had a p90 of 0.5-1.3 s, at half
as much load again, against 0.4-0.7 s for the others. [A later trace](../experiments/tail-latency.md) follows them up.

Two more runs at 6,000/s began before the network had capacity scores. Their settle p99 was 19 and 37 s.

Credit blocks by themselves, switched off within one run at 6,000/s: settle p99 exceeded commit p99 by 1.13, 1.23 and 1.24 s
in three 10 s windows with them, and by 1.32, 1.67 and 1.48 s without. [Alternating runs](../experiments/speed-gains.md#protocol-options)
on 4 x 25 without hardware limits showed no gain, so it is unconfirmed.

## Wrong guesses

- **"The 2 x 100 runs show a protocol problem."** Members with 2 cores voted no sooner than those with 0.5. The machines had
  33 validators each and 4-28% idle time, and all members execute a block at the same instant. The slowest machine is in
  every quorum. With 17 validators each, certification fell from 0.6-1.3 s to 0.3-0.45 s.
- **"Huge pages will help."** Enabling them on every second machine showed no difference beyond that between machines.
- **"Slow members can follow by skipping signatures."** Signatures are only a sixth of a member's CPU time. Class `home`
  follows 6,000/s with 0.11-0.15 of its 0.15 cores, cannot also download its next shard, and ends up suspending its sync.

## Limits

Above about 5,000/s, a committee needs a quorum of members with 0.5 cores or more. Mixed hardware has 60% of them, so there is
little slack. In one run, one committee certified in 0.55-0.9 s and had a term timed out, while the other took 0.28 s; its
typical member was as quick, so the quorum probably reached into its slowest ones.
