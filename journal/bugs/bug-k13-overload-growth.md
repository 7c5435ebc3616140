# K13: `overload` exceeds its limit on growth (partly fixed)

Known from the scenario, which allows its last quarter 1.2 times the memory and disk use of its second.

**Cause.** The second quarter, 100-200 s, starts 40 s after the overload. An outcome stays in the replay table for its 30 s of
validity, 121 s of grace and up to one sweep, so the table fills until about 240 s. At a constant rate it is 1.85 times as large in
the last quarter as in the second, and then constant. Snapshots hold that table.

Measured once each, with the mean of all validators:

| `overload`, 32 cores, at about | 100 s | 160 s | 220 s | 290 s | 350 s | Growth |
|---|---|---|---|---|---|---|
| Memory, MiB | 175 | 247 | 310 | 317 | 289 | **1.26** |
| Disk, MiB | 51 | 103 | 151 | 150 | 140 | **1.48** |

It met its rate and its recovery time. To look for a leak behind the fill, `overload-small` holds the same overload for 15 minutes:

| `overload-small`, 4 shared cores, at about | 260 s | 410 s | 570 s | 720 s | 880 s | Growth |
|---|---|---|---|---|---|---|
| Memory, MiB | 309 | 375 | 414 | 399 | 395 | 1.12 |
| Disk, MiB | 86 | 88 | 104 | 90 | 70 | 0.95 |

It met the limit on growth, and P1-P5. Memory rose until about 570 s, for the causes below. Its longer warm-up makes it
no replacement for `overload`. **It missed its other limits:** 5,841 payments/s against 6,300, and a p99 of 84 s after the overload.
Its generator was over a minute behind its schedule, and builds and simulations ran on the same cores.

With the [new flow control](../decisions/flow-control.md), a copy of `overload` with 20 validators on shared cores settled about 15,000/s, in one run. Its growth was **1.69** for memory and **1.41** for
disk, and both were level from about 250 s. The full scenario was not rerun.

| Option | Why not |
|---|---|
| A shorter grace | It must exceed the longest validity of 120 s, or a reused id pays twice (K5). |
| A smaller entry | It lowers both quarters, and the table would have to become a small part of a snapshot. |
| A lower cap on the table | It would refuse payments below the scenario's `min_rate`. |
| Delete the oldest outcomes above a size | The table grows by only 1.2 if an outcome lives under about 97 s in all, and snapshots need less, because they lag (computed). That is a shorter grace, which a flood could force. |

**Test.** `TestReplayTableLevelsOffUnderAnOverload` requires that the table levels off, and applies the scenario's limit as an expected failure.

## Fixed: the states of a former shard stayed in memory

In heap profiles, the records of states were 76-82% of the heap: up to 286 MB in one validator, whose shard's snapshot had about 50 MB. A sweep
rewrites the whole replay table every 128 blocks, so each older state that stays reachable costs a whole table. Heap dumps showed two owners.

| Owner | Change |
|---|---|
| A closure in the channel of proposals kept the closed replica of a former shard, until the validator next received a coded block. States stayed for over 2 minutes. | The closure holds only the shard's id. |
| The leases of state downloads, which a client starts after many expiries | None. A validator has at most three, and each ends after an idle minute. |

Measured once each on 4 cores, with `overload-small` cut to 700 s and stopped before its report. The builds also differ by other fixes.

| Mean resident memory, MiB, at about | 150 s | 280 s | 430 s | 530 s | 630 s |
|---|---|---|---|---|---|
| Before | 278 | 437 | 464 | 475 | 540 |
| After | 246 | 379 | 467 | 451 | 433 |

`TestNoValidatorRetainsAnOldState` failed without the fix. The table fills as before, so this cannot make `overload` pass.

## Format 4

An outcome now stays for 30 s of validity, 61 s of grace and half a sweep, so the table grows by 1.27 in the test. Sweeping twice as often would give 1.21, and only continuous deletion
would pass, with 1.17 (computed). A copy of `overload` with 14 validators settled about 9,000/s, and grew by **1.31** in memory and **1.51** on disk (measured once).

| Seconds of load, about | 60 | 120 | 180 | 240 | 300 | 360 |
|---|---|---|---|---|---|---|
| Memory, MiB | 78 | 187 | 309 | 352 | 386 | 389 |
| Disk, MiB | 9 | 51 | 100 | 131 | 125 | 126 |

**That copy also missed the recovery time**, with a p99 of 5.8 s. With 10 validators and an overload of 37 s it was 14.2 s, and 14.3 s at 3fb24e1b (once each).
A committee of slow machines stays saturated by the client's backlog, by the other shard's credits and by the lookups of expired transfers, and then replaces its leaders every few seconds.
