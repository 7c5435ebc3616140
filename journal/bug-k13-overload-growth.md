# K13: `overload` exceeds its limit on growth (open)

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

It met the limit on growth, and P1-P5. Memory rose until about 570 s; that later rise is not isolated. Its longer warm-up makes it
no replacement for `overload`. **It missed its other limits:** 5,841 payments/s against 6,300, and a p99 of 84 s after the overload.
Its generator was over a minute behind its schedule, and builds and simulations ran on the same cores.

| Option | Why not |
|---|---|
| A shorter grace | It must exceed the longest validity of 120 s, or a reused id pays twice (K5). |
| A smaller entry | It lowers both quarters, and the table would have to become a small part of a snapshot. |
| A lower cap on the table | It would refuse payments below the scenario's `min_rate`. |

**Test.** `TestReplayTableLevelsOffUnderAnOverload` requires that the table levels off, and applies the scenario's limit as an expected failure.
