# How soon a member returns, and a hot committee under packet loss

## Question

After a partition of 70 s, a member of a committee at 4,400/s needed 7-20 s to catch up (simulated), and movers took 25-39 s from a snapshot that was 180 blocks old
(measured, d197c9fd). Payments should be fast 10 s after the healing. Under CUBIC with 1% loss, the same committee had a growing backlog (measured). Where does the time go?

## The return

[`member-return.py`](member-return.py) drops all packets between two network namespaces with nftables. It has 16 `desktop` validators with 750,000 accounts and `wan`, on
4 cores of a busy machine, with AVX-512 off. Four are cut off. A trial build logged each root state, chunk, block and vote. The first trace (measured):

| Step | Ends after, s | Why |
|---|---|---|
| A new connection, and a root checkpoint | 0.8 | `TCP_USER_TIMEOUT` had ended the old connections, so no back-off remained |
| The root's head | 1.4 | |
| A snapshot of 44 MB | 8.6 | 18 requests in flight. With more, the uplinks of the six members that had written the checkpoint were the limit. |
| The 120 blocks since that checkpoint | 11.6 | |
| Regular votes | 16.5 | The replayed blocks counted as missed votes, so the member declined proposals. Its pause then took 2 s to expire. |

The returning process used 2.1 s of CPU time in those 12 s, so it mostly waited. With epochs of 10 minutes there is no newer checkpoint, and it fetched and executed
all 300,000 transfers instead, which took over 22 s on a starved host.

| Change | Gain by itself |
|---|---|
| Replayed blocks are no missed votes, and a `Resume` message ends a pause | Not timed alone. It removes the last row. |
| Up to 12 sources with 600 KiB each; the timeout follows the receive window | **None**: 7.1-7.4 s against 7.3-7.5 s for the download (measured), because the sources were the limit |
| [Recent states](../decisions/state-sync.md#recent-states), from every member's memory | With the row above, the download takes 3.1-3.2 s instead of 5.7-7.0 s, and the replay 0.5 s instead of 1.2-3 s (measured) |
| A download that began on an old root state starts again; a mover waits for its epoch's checkpoint | Either mistake cost an epoch or more of replay: 450 blocks in one simulated run |
| The next shard waits for the download of the current one | Not timed alone. A member that ran both had needed 21 s instead of 9 (simulated). |

In each run, two of the cut-off validators ran the old sync and two the new one, against the same new sources. Seconds from the healing to the first and the 20th vote (measured):

| Run | Old | New |
|---|---|---|
| Epochs of 30 s | 9.2 / 13.4, 7.9 / 13.1 | 4.8 / 6.8, 5.3 / 8.1 |
| The same, on a starved host | 14.9 / over 22, 13.8 / over 22 | 8.3 / 11.7, 6.2 / 10.3 |
| Epochs of 10 minutes, on a starved host | 21.1 / over 22, 21.2 / over 22 | 10.2 / 18.9, 8.7 / 17.4 |

In the last run the four cores were saturated: the root's head came after 3 s, and the payments in flight doubled.

Simulated: 2 x 25, `mixed`, CPU costs x2.4, a random quarter silent for 70 s, three seeds. The 20th vote after the healing, without the members whose first 20 were all for old blocks:

| Class | Before, s | After, s |
|---|---|---|
| `desktop` | 14.5-24.3, median 18.4; two had none in 25 s | 8.2-11.7, median 9.4; one took 21.3 |
| `rack` | 9.1-22.2, median 11.3 | 5.0-7.8, median 6.8 |

The 20th vote comes 2-3 s after the first. The simulator has no reconnection, and charges 48 ns for each received byte, which makes a `desktop`'s download CPU-bound.

**What stands in the way of 3 s.** Reconnecting and the root take 1.1-1.5 s, the window opens in 0.7 s, and 45 MB take 1.8 s at 200 Mbit/s. After five minutes of load the
replay table has tripled, and the state has about 70 MB (computed). If a committee has just lost its fast quorum at a reshuffle, no return helps.

**Not built.**

- *Only the changed chunks.* Chunks are ranges of record indices, and 70 s of this load merge every partition of accounts and shift the replay table (computed). Few would match.
- *Replay without intermediate state roots.* Replay already skips signatures. With recent states, a return executes about 35 blocks, and all replays are under 1% of the CPU time below.
- *`Update.IsCatchingUp` as the sign of an old root state.* It is false for the whole last batch, so all four members asked for a state that was gone. The root's time against the local clock needs no flag.

## Packet loss

The machine's kernel has no netem, so all of this is **simulated**: 2 x 25, `mixed`, 1.5 million accounts, 105 ms, CUBIC, 70 s of 3,000/s from one payer and 2,850/s from all.
A trial build also put the client's connections under CUBIC and loss. The figures are the hot committee's p99 in seconds, by seed. Any change also changes the draws.

| Build | 0.5% | 1% | Movers' catch-up at 1%, s |
|---|---|---|---|
| With long terms, freed pipeline slots and recent states | 1.98, 1.94 (seeds 2 and 3) | 2.34, 6.84, 2.91 | 33-58 |
| Blocks are fetched during the download, and up to 192 ahead instead of 12 | | 3.09, 3.67, 2.76 | 28-60 |
| A mover also syncs while fragments of its own shard are arriving | | 2.63, 3.30, 2.56 | 27-47 |
| Fetching yields to chunks; later commits | | 2.01, 3.52, 2.98 | 21-52 |

No run had a growing backlog. One earlier run at 1% did, on a build from before those three changes whose simulated links had no priorities; the causes were not separated.

No connection carries the committee's stream. Each relay's carries 77 kB/s of CUBIC's 165 (computed), and a fragment waited 0.15 s at p90 and 0.38 s at p99. Forwards and the client's
streams waited 0.3 s at p90. The slow windows follow reshuffles at which fast movers were not ready, so that the quorum had no spare voter. A mover gets about 2 MB/s from 12 connections,
and must gain 20-50 MB on a stream of 0.65 MB/s within an epoch of 30 s. Epochs of 30 minutes have no such limit.

Two messages still use one connection. A slot move's copy of 0.9 MB takes 2-7 s, which its frozen payers wait. An archive segment takes up to 12 s, and delays no payment.

The API's connections now request BBR as well, because their replies are 1.1 MB/s for this committee.

**A mistake.** The first prefetch competed with the chunks. At 0.6 Mbit/s, an idle shard's median download rose from 25 to 36 s, and shards stalled in 2 of 14 seeds.

## The CPU time of handovers

Measured over two whole epochs of 30 s: 2 x 12 without limits, 750,000 accounts and 1,500/s each, one run. Sync and archive took 5.7% of all CPU time: snapshot writes 1.7%,
pruning and other work for each root block 1.1%, the archive 1.0%, replay 0.8% and downloads 0.3%. With 40 shards twice as many validators change shard, so 7-8% (extrapolated).
The 18-19% of [cpu-in-wide.md](cpu-in-wide.md) were sampled during the movers' replay. **Nothing here lowers it.**

`home` members of the hot committee still download again and again: five of them twice in 70 s, or most of the 5-9 MB/s of chunks (simulated). Chunks and fetched blocks together take about 8% of
the fast members' uplinks (computed). Suspending them at their first lag was not built: when a quarter is cut off they are the quorum, and a suspended one needs 20 s to download.

## On 1,000 processes

One run of `wide` had recent states, on hosts that were 10-35% idle (measured, 30f427c1). In the one committee whose log was read, three returning validators reached the root's head only 9, 12 and 14 s
after the healing. The first then downloaded in 7.9 s, and had caught up after 21 s; the other two missed the next epoch. So at full size **the return still misses 10 s**, and the root's catch-up is its largest part.
