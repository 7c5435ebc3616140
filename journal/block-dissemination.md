# Block dissemination

## Problem

A leader sent each block to 10 relays. Most leaders have an uplink of 50 Mbit/s, which that fills at about 3,400
transfers/s ([roofline](roofline.md)). In the first run of 1,000 mixed validators, every such leader was timed out within 4 s.

## Options

| Option | Leader uploads | Hops | A silent relay costs | Built |
|---|---|---|---|---|
| Tree of fanout 10 | 10 copies | 2 | Its 9 members, until a retry | yes, `--tree-only` |
| Tree below one strong relay | 1 copy | 3 | The whole committee, until a retry | no |
| Stripes without parity | 1 copy | 2 | The whole committee, until a retry | no |
| Reed-Solomon, 8 of 10, one relay per fragment | 1.25 copies | 2 | Nothing for the first two | yes, the default from 32 KiB |
| One fragment per member | 1.25 copies | 2 | Little | no |

The last option sends every member 99 messages per block, about 16 ms of CPU time (extrapolated). It also needs 1.25 times
the stream in uplink from everyone, which 40% of mixed hardware lacks at 6,000/s.

## Comparison

Measured on one committee of 100 with `--hardware mixed --network wan --round 400ms`, on six 8-core virtual machines, at
4,000 transfers/s. A trial build switched the method on one running network, for six alternating runs of 28 s with a
validity of 10 s and no audit. It drew leaders from all classes, as the product then did.

| Method | Commit p99, s | Not settled, of 112,000 | Median member receives, B per transfer | Busiest sends |
|---|---|---|---|---|
| Coded | 6.7, 2.5, 3.2 | 0, 0, 0 | 202, 205, 202 | 2,039, 1,870, 1,899 |
| Tree | over 10, 6.2, over 10 | 33,674, 0, 1,979 | 218, 180, 177 | 1,970, 1,662, 1,626 |

| Proposal to certificate for 1,200-2,000 transfers, median / p90 | Coded | Tree |
|---|---|---|
| Leader with 50 Mbit/s | 441 / 619 ms (86 blocks) | 889 / 3,580 ms (17) |
| Leader with 1,000 Mbit/s | 314 / 398 ms (39) | 330 / 405 ms (82) |

Under a fast leader the two are equally quick, and the tree needs a fifth fewer bytes and a tenth of the messages. Coding
(4254b42) is the default because the strong members may be down or be the attackers, and load can arrive during any term.
Small blocks keep the tree: ten copies of 32 KiB take 52 ms at 50 Mbit/s.

Since loaded shards draw strong leaders, the difference is smaller: in a [later comparison](speed-gains.md#protocol-options)
at 3,000/s, the ranges of the two methods' p99 overlapped.

## Details

- **The leader picks the relays for each block**, and a flag in the fragment asks for relaying. Members need no common
  view, and a relay forwards before it has the block's root state.
- **Retries ask first.** The tree resends the whole block to each missing voter. Under load those are mostly slow, not
  uninformed, and 45 copies of 800 kB take 6 s at 50 Mbit/s.
- **No proof of correct coding.** The decoded proposal has its own signature and payload root. A leader that codes it
  wrongly only withholds its block from some members, which it can do anyway.
- **Members that are far behind decline fragments.** At 6,000/s the stream is twice the downlink of class `weak`.

## What fails

A new network has no capacity scores for its first two epochs, so relays are chosen blindly. At 6,000/s on committees of 50,
most blocks then needed replacement relays, and certification took 0.9-1.1 s instead of 0.35. Suspending late voters did
not find the fast ones, because a slow relay makes every vote late.
