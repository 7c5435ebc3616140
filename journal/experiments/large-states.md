# Room for 300 million accounts

## Problem

With 40 shards, 300 million accounts are 7.5 million in each. No run had more than 3 million. This page measures such a shard, and lists
what did not scale with it.

## Measurements

Two shards of 7.5 million accounts, 8 validators that all have root seats, `wan`, `uniform` at 4,000/s, with `--production-defaults
--account-price 0`. The cluster and its generator shared 2 or 3 cores of a busy AMD EPYC (Zen 5) machine, with AVX-512 switched off.
All runs precede the compact account chunks below, and each is listed once. Every payment settled, and every audit passed.

| Run | Resident MiB: member; mover's peak | Restart until ready | Download | Worst committee's p99; slowest payment |
|---|---|---|---|---|
| The first epochs, of 30 s; no limits | 490-590; 1,130-1,290 | 4.4 s | 13-19 s, paced | 1.06 s; 2.2 s |
| After the first 8 epochs; every downlink 50 Mbit/s | 430-550; 1,110 | 5.4 s | 54-55 s | 0.82 s; 1.6 s |
| The same, beside that run, without the size-dependent pace | 450-560; 1,290 | 5.2 s | 56-58 s | 0.86 s; 1.7 s |
| A 30-minute epoch in which no mover changed its shard | 480-610 | | | 0.89 s; 1.1 s |

A member's live heap was 338 MB, and its files 430-700 MB. A validator that lost both of its shards was ready after 27 s. No CPU limit applied:
a `home` machine was not measured, and needs about seven times as long for the same work (extrapolated).

The two runs with limited links were meant to compare the paces, but their downloads filled the link in both. The epochs around them were short, probably
repairs, because both generators were starting on the same cores. **So the slower pace has only a unit test.** They do show that a download at the
link's limit keeps payments within 3 s, when 3 of 4 votes suffice.

## What did not scale

| Gap | Evidence | Change |
|---|---|---|
| No slot could move | A slot has 73,000 accounts, or 2.6 MB. The planner stopped at 1 MiB, and a copy at 2 MiB (read in the source). | Slots of up to 6 MiB move; see below. |
| Snapshots outweighed the log | A checkpoint followed each 64 MiB of blocks. At 6,000/s, half of the members would write 340 MB every 53 s (computed). | The interval is at least half of the state's size. A restart then replays up to 2.7 times as much. |
| A mover filled a `home` link | Its pace ended within 40 s, which needs 58 Mbit/s (computed), although the epoch has 30 minutes. | At most 3 MB/s, for up to a quarter of the epoch. A repair removes that limit. |
| A killed download started again from zero | See below. | It resumes. |
| Chunks were the largest traffic with 30 s epochs | 250 kB/s for each of 1,000 validators, against 110 for all else. | Balances and debit counts are LEB128. |

With 750,000 development accounts, a snapshot fell from 27.3 to 18.3 MB. Encoding it took 17, 12 and 18 ms instead of 7, 9 and 9, and importing it 39, 40 and 40 ms
instead of 29, 33 and 34 (`BenchmarkLargeState`). Larger balances and used accounts save 2-4 bytes less each. A replay record would save only 8%, so it is unchanged.

### Large slots

The import already came in blocks of 32 KiB, but every copy from the source held the whole slot, also the one for which the freeze waits. Now three of four copies above
1 MiB omit the oldest run of accounts, and the destination's leader takes it from an earlier copy with the same run hash. A new leader, or a merge of that run, waits for
the next complete copy. The root allows 320 blocks instead of 96 once the destination imports. In `TestLargeSlotMovesWithFewCompleteCopies`, such a slot moved 15 s
after the start, with 3 complete copies, 9 small ones and a freeze of 2 rounds (simulated, without link limits). No real process has moved one.

A slot above 1 MiB with over 100 transfers/s still stays, because every copy holds its replay entries. A complete copy is one message, which a lossy path delivers slowly.

### The killed download

A restarted validator asked for the newest checkpoint, and discarded a partial file of any other. One epoch or 64 MiB of blocks sufficed, so the longer a download took,
the likelier it was lost. The original run's logs were not available, so this cause is from the source and a test. After a power loss there was a second one: an
older root state, without the seat or the checkpoint, deleted or replaced the file. `TestDownloadResumesAfterRestart` and
`TestDownloadSurvivesARestartOnAnOlderRootState` cover both. On real processes, three validators that were killed 2.5 s into a download resumed it with 23, 47 and 47 of 112-113 chunks.

## Not built

| Option | Why not |
|---|---|
| Start a download in the last third of a long epoch | A mover now holds and executes two shards for 29 minutes. But a repair, which ends the epoch at once, would then wait for the downloads. |
| Less heap headroom for a large state | Resident memory is up to 1.7 times the live heap, but the headroom already shrinks with the machine's available memory. |
