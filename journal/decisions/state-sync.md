# Shard storage and state sync

## Problem

A quarter of the validators change shard in every epoch. Each needs about 31 MB of state (measured, 750,000 accounts)
from peers of which up to 45% may be silent or lying, while it still votes in its old shard. After a power loss on all
machines, the only copies of a final block may be on disks whose owners never learned that it became final.

## What the log stores

| Option | Cost per block | Verdict |
|---|---|---|
| A vote log plus a log of final blocks | Two writes, two fsyncs | Not built |
| One log with finality records | One extra record; recovery must handle its loss anyway | Not built |
| One log in arrival order, finality derived from the root's head | One write, one fsync: 0.7-0.8 ms for 64 KiB (measured) | Chosen |

With the last option the power loss is no special case: requests name a hash, and a server needs no view of finality.

The first plan keyed records by height. A stalled shard then appends abandoned blocks at the same heights in each term,
and pruning by height never removes them. Keys are now byte positions, and the store compacts when garbage dominates.

## Fetching blocks

Only the head's hash is trusted, so verification runs backwards. Headers first and bodies second would cost a learner
two requests whenever a root block finalizes three or more shard blocks. Whole blocks backwards would cost one request,
but make a long gap sequential. The chosen request returns bodies for up to 32 blocks and headers alone above that: one
request per root block at 1, 2 and 8 small blocks per round (simulated), and parallel bodies for long gaps.

## Snapshot or blocks

A count of refusals can be driven by liars, and a progress timeout can be held off by a peer that serves one block just
before each deadline. The rule instead asks whether the lag shrinks, which covers pruned blocks, slow peers and a slow CPU.

At 5 Mbit/s the snapshot takes 50 s (extrapolated), and with 30 s epochs a checkpoint lives for 60 s at most. A weak
mover could restart forever, so requests lease the old snapshot. The price is that a peer can pin 8 epochs of data.

## Recent states

A checkpoint is up to an epoch old, and only some members write it. A member that returned to a loaded shard therefore waited for a few uplinks, and then replayed
for seconds ([member-return.md](../experiments/member-return.md)). States are immutable and share their memory, so every member now keeps the one at each 16th root block.

| Which state | Verdict |
|---|---|
| Any head that a peer names | Not built: each peer could pin another one |
| Each 32nd shard height | Not built: the downloader needs a round trip for the header |
| The head at each 16th root height | Chosen. Both sides know it from final root states, so it is verified like a checkpoint, and no message changes. |

The costs: a loaded member keeps two states of up to 8 s, and peers can pin four more for a minute. That memory was not measured. A validator of d197c9fd refuses these states, so
a download among them starts 3 s later. Until the next checkpoint, the downloader holds no snapshot that the root records. If it is the last holder, the shard stalls and it serves the head, as after damage.

## Choosing sources

Simulated, committee of 100, round trips of 20-200 ms, unlimited bandwidth, 9 runs, 34.77 MB needed:

| Silent members | Median | Worst | Received |
|---|---|---|---|
| 0 | 6.0 s | 8.8 s | 34.77 MB |
| 20 | 5.9 s | 9.2 s | 34.89 MB |
| 45 | 6.8 s | 10.1 s | 34.95 MB |
| 99, all but the leader | 117 s | 117 s | 34.77 MB |

In the last row, 99 timeouts of 750 ms pass before the first answer, because only one chunk is requested until a chunk
proves the count. That case is far outside the fault assumption, so it was left slow.

The hardest test has 29 silent members and one that answers after 1 s, twice the timeout. The learner must stay within
16 blocks of the head (simulated):

| Version | Lag at the first failed check |
|---|---|
| Late responses are used and rank their sender | 81 blocks: the silent peers held the lowest missing block in turn |
| Also per-peer timeouts, and each success releases the pending retries | 25 blocks |
| An idle ranked peer repeats any probe that is overdue or follows a failure | Passes; chosen |

The duplicates that this causes are the 0.5% of extra bytes in the table above.

## What the fault tests found

- A log cut exactly after its file header looked intact. The next append wrote a second header, which replay returned
  as a record. Cutting at every byte found it.
- Truncating the whole log at the first damaged record is wrong for blocks. One flipped bit in an old block discarded
  all later ones, including blocks voted for after the damage was known. Blocks verify themselves, so their log now
  loses only the rest of one segment, and a segment with known damage takes no more records.
- Four bugs were planted: no fsync before a vote, no fsync of fetched blocks, deletion at the epoch change, and a report
  before the snapshot write. The tests missed the last one, and now check each report against the disk.

## Later work

[handover-cost.md](../experiments/handover-cost.md) covers paced writes, resumable downloads and the choice of strong sources.
