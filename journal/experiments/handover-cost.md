# The cost of a handover

## Problem

After [the first large runs](reshuffle-at-scale.md), a reshuffle no longer stalled payments, but it was still expensive.
Importing 750,000 accounts allocated seven times their size. A download lived only in memory, asked any member, and was
encoded a second time for the disk. A machine too slow for its shard downloaded snapshots forever. Movers could not vote on
an epoch's first block, and a restart of every validator took 5.7 s against a limit of 5 s.

Figures are measured unless labelled otherwise, from one run each unless a count is given. Clusters ran on virtual machines
with 8 AMD EPYC virtual cores, whose speeds vary by up to a factor of 2. "2 x 100" is two committees of 100 with 750,000
accounts each on four machines: `mixed` hardware, `wan`, a root of 80, 250 ms rounds and 30 s epochs.

## Changes

| Change | Commit | Gain by itself |
|---|---|---|
| The importer adopts the nodes that verification built | 4d12051 | Loading a snapshot, alternately on a busy host: 634, 642, 702 ms to 306, 383, 220 ms, and 218 to 93 MB allocated. The later state layout keeps the idea. |
| Up to 36 requests in flight; the download is its own snapshot file | 4aae215 | Simulated sync from 100 members: median 6.0 to 3.1 s, but across a change of the state layout. A mover no longer encodes the state. |
| Strong sources first, slow members exempt, hopeless syncs suspended | 4aae215 | Not measured alone |
| Movers get proposals before the switch; connections open ahead | 126d04c | Simulated: before, no mover had voted when the epoch's first block became final. Now they vote within 50 ms of the first voter. |
| The successor builds before the closing block is certified | d4f82ad | **None in simulation** (4 x 25, three seeds): settle p99 1.82, 1.85, 1.84 s against 1.83, 1.84, 1.83 s. See [term-handover.md](../decisions/term-handover.md). |
| Less idle heap headroom, and spare memory is returned | d9688d5, 4ec4e33 | 300 idle validators with reshuffles: median 92-102 MiB with the first commit, and 88-91 MiB with both |
| An epoch does not wait for slow movers | b617b01 | Not measured alone. At 60,000/s an epoch had run to its deadline for machines that never catch up. |
| A snapshot write takes up to half an epoch | 6f63592 | Not measured alone; see below |

Of an idle validator's 90 MiB, about 47 are live heap and 21 are the shared executable. A mover holds two states, and
reached 166 MiB. A heap headroom of 10% is affordable only because the ledger's records hold no pointers.

## Against stop-and-copy

![Throughput and p99 over time](handover-cost.svg)

| 2 x 100 at 3,000/s | Worst committee's p99 | p99 around switches | Other p99 | Worst 5 s window |
|---|---|---|---|---|
| Live (af2780f) | 2.98 s | 3.29 s | 2.68 s | 87% |
| Stop-and-copy (4ec4e33) | 11.4 s | 11.8 s | 9.1 s | 0% |

The live run's first switch came 3 s after the start of the load, and sets its 3.29 s. Around the five later switches, no
second's p99 exceeded 2.8 s. It still misses the 95% that every window should settle; one root block is 5% of a window. Stop-and-copy stopped
for 6-9 s at four of its five switches, although it waits for only 90% of the seats.

## Snapshot writes

The first version wrote each snapshot at full speed after a random delay. That retained the whole old state during the delay, and
stalled a slow machine for the length of the write. The second wrote in steps over 5-10 s. A profile of `wide` at 60,000/s then
showed a wrong guess: encoding is cheap, but the `write` calls took 11% of all CPU time on these virtual machines. For 3 million
accounts that extrapolates to a third of a `desktop` machine's CPU during the write. It now takes a third to a half of the epoch. The
total cost is unchanged, and a restart can have up to 1.5 epochs of blocks to replay. Incremental snapshots were not built.

## State size

`handover-large-state.toml` at four sizes (d9688d5): 2 x 12 validators on one machine, `wan`, 1,000/s, three switches.

| Accounts per committee | Catch-up of two wiped members | Median download, mostly paced | Median resident MiB | Peak MiB | Worst committee's p99 |
|---|---|---|---|---|---|
| 750,000 | 3.5, 4.8 s | 12.4 s | 116 | 205 | 1.81 s |
| 1,500,000 | 4.3, 5.3 s | 13.3 s | 159 | 317 | 1.86 s |
| 3,750,000 | 6.7, 8.5 s | 13.7 s | 267 | 648 | 1.85 s |
| 7,500,000 | 10.8, 14.7 s | 15.1 s | 598 | 1,542 | 2.90 s |

Ten times the accounts take 3 times as long and 7.5 times the memory. Another cluster started on the last row's machine
10 s before its load ended.

[format-1-results.md](format-1-results.md#storage) has the same sizes at 7d9afaf. They ran at once on 32 Zen 5 cores, beside three simulations,
with 2% steal time, and all passed. Ten times the accounts took 2.4 times as long and 4.5 times the memory. The largest peak fell by
half. The three smaller catch-ups took 1 to 5 s longer than above; the [receive window](../decisions/slow-committees.md#slow-links) and the shared
machine were not separated as causes.

## Soak

`soak.toml` (6f63592) ran 4 x 25 validators with 750,000 accounts per committee on two machines, at 1,000/s for one hour. It passed:
all 3,600,000 transfers settled over 120 reshuffles and 2,215 downloads, and the worst committee's p99 was 1.06 s.

| Median validator on each machine | Minutes 15-22 | Minutes 52-60 |
|---|---|---|
| Resident MiB | 134, 119 | 137, 123 |
| Disk MiB | 68, 67 | 74, 74 |
| Goroutines | 123, 121 | 123, 122 |
| Open files | 122, 122 | 122, 122 |
| Peer sockets | 99, 99 | 99, 99 |

The rise of the disk figure is probably aliasing, but that was not confirmed. Samples were 15 s apart and epochs lasted 30.08 s, so
the samples drifted toward the switch, when three snapshots exist. The interval no longer divides the epoch. In a run of 172 short
epochs with 16 validators, the median disk stayed at 9-10 MiB.

The soak sets no latency limits, and would miss those of `reshuffle-at-scale.toml`: p99 was 1.43 s around switches against 0.99 s,
and the worst of about 720 windows settled 74%. That build predates the staggering of key generation, which is the suspected cause.

## Restart

| Case | Time |
|---|---|
| `kill-all`: 4 x 25 on four machines, 5,000/s, three runs (4ec4e33) | Payments resume after 2.5, 2.6 and 2.5 s |
| `kill-all-large-state`: 2 x 6 on one machine, 3 million accounts and 6,000/s each, 53 s after a checkpoint, two runs | **9.5 and 10.8 s**; nothing was lost |
| One such committee of 4 on 32 cores, with 55 s of blocks | Ready after 6.1 s |

The earlier 5.7 s of `kill-all` came from one 32-core machine. Faster imports and execution are the likely cause of the
gain; they were not timed apart. The large case misses the 5 s limit. Its profile has 0.5 s for the snapshot, 4.6 s for
executing 330,000 transfers again, and 0.9 s of garbage collection. Reading the log does not show. Replay thus runs at 11 times
the speed of the load, and only more frequent snapshots would shorten it much. We kept one per epoch, because every member
pays for each write, and the delay reaches payers only when most of a committee restarts at once.

## Faults

[format-1-results.md](format-1-results.md#handovers) has the results. These runs failed on the way:

- The first 2 x 100 run, at 4,000/s (d9688d5), fell behind from its first seconds, with leaders timed out in turn. It predates
  erasure-coded blocks, and its sampler read every validator's metrics as fast as it could. The two causes were not separated.
- A combined fault run settled all 440,000 transfers, but three of its faults were not applied on most machines: the runner had asked
  a `weak` validator for the epoch and the registry. It now takes the first answer of several.
- Five runs lost their reports to a time limit of our own driver script.

In the `handover-kill-sources` run, one committee's p99 reached 18 s a minute after the fault, during one `desktop` leader's term.
The cause was not established. That build predates the replacement of leaders that the load has outgrown.

## Open

- A download resumes only while its checkpoint is the newest one.
- Snapshot requests have the lowest priority on each connection, but compete equally between connections. If over a third of the
  root has a downlink below its shard's block rate, their catch-up traffic can stall the root.
- The log of epoch transitions grows without bound, by about 330 bytes per epoch with 16 validators. Light clients need it.
