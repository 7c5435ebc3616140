# Block dissemination

## Problem

A leader sent each block to 10 relays. Most leaders have an uplink of 50 Mbit/s, which that fills at about 3,400
transfers/s ([roofline](../experiments/roofline.md)). In the first run of 1,000 mixed validators, every such leader was timed out within 4 s.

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

Since loaded shards draw strong leaders, the difference is smaller: in a [later comparison](../experiments/speed-gains.md#protocol-options)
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

## One mechanism for real networks

The design above was tuned on an emulated delay without congestion windows. With 100-110 ms round trips, 0.5% loss and CUBIC,
3 committees of 100 at 4,500/s expired 23% of their payments. A connection then delivers about 14 kB per round trip, but a direct copy, a tree
edge, a root relay and a follower's one source each put a whole block on one connection.

Package `broadcast` replaces the three shard modes, the root's hubs and relay probes, and the single source.
[`block-dissemination.patch`](../experiments/block-dissemination.patch) restores them, with `--tree-only`, on e4914fe.

| Decision | Alternative | Reason |
|---|---|---|
| Fragments of at most 10 KiB; their count follows from the size | A fixed 8 of 10 | A block of 35 kB costs 6 messages and one of 120 kB 17, and neither needs a second round trip. |
| A third more fragments plus one, and at least two | A quarter | With a fifth of the relays silent, 4 of 6 decodes in 90% of draws, and 8 of 10 in 68% (computed). Members receive about 1.5 times the stream, up from 1.25. |
| Recipients are split into about √(recipients / fragments) sections | Each relay serves everyone | 99 copies of 8 kB take a `desktop` 128 ms. With four sections, the leader and each relay need 30 ms (computed). |
| The origin picks relays, from receipts and recent quorums | Recipients subscribe to relays (not built) | Subscriptions need a relay set that outlasts exclusions and epochs. Followers do subscribe, because any root member can make any share. |
| Repair asks other relays for one fragment each | Ask the origin | Twenty cheaters could each pull a whole block from a `desktop` leader. |

### Results

Measured on 15 machines of 4 cores, `mixed`, MTU 1500, 100-110 ms, 0.5% loss each way, CUBIC, 3 x 100 at 4,500/s of `retail`. The machines
were 55-90% busy, and their tunnels used the same cores. Other components changed between rows too, so only the last two rows differ in one thing.

| Build | Worst committee's p99 | Expired |
|---|---|---|
| b4ee068, on 20 machines | 43 s | 23% |
| `broadcast` (e4914fe), epochs 4-6 | 17.0 s | 0 |
| With forwards over several paths, the new root engine and relays from recent quorums, epochs 1-3 | 19.5 s | 0 |
| A trial build that knows the hardware classes and lets no `home` or `weak` machine lead or relay, 40 s | 2.77, 2.98 s | 0 |
| The product with an 8 KiB probe, 95 s | 5.8 s | 0 |
| The same, passing over members below 2/3 of the median capacity instead of 1/2 | 2.31, 2.86, **5.67** s | 0 |

The first guess was that dissemination was the whole cause. It was half. The 16 KiB probe cost everyone a second round trip, so `home`
scored 116 and `desktop` 137, and `home` machines led. Their certificates took 0.6-3.7 s, against 0.26-0.33 s for a `desktop`. The rank correlation
was 0.82-0.94 all along, so it does not show this fault. In the run of 5.67 s, one leader was on a machine that was 90% busy, and its certificates took 1 s.

Simulated, one committee of 100, one seed. Times are from proposal to certificate, as the range over three leaders.

| Case | Median, ms | p99, ms |
|---|---|---|
| `wan`, 1,500/s | 194-209 | 207-247 |
| `wan`, 6,000/s; two of the leaders are `desktop` | 285-307 | 316-366 |
| Internet, 1,500/s | 229-232 | 246-259 |
| The same, 10% killed | 205-233 | 226-268 |
| The same, 20% relay nothing (`withhold-blocks`) | 207-283 | 315-562 |
| Internet, 6,000/s | 329-341 | 384-429 |

The cost: under `wan`, the simulated median to `committed` rose from 847 to 956 ms with this change alone. A `rack` leader had sent whole blocks in one hop.

### Slow links

In `slow-links.toml`, 40% of the members have a link below their committee's stream, and the root needs some of them.

| When a member asks to be omitted | p99, one figure for each run |
|---|---|
| At 6 blocks behind the final head; for 2 s | 12.4 s (shared machine) |
| After two messages that are 500 ms later than the fastest, or while it cannot vote; for 2 s | 0.57, 8.2, 10.8 s |
| The same if the delay is growing; for 15 s, and from every later leader too | 0.61, 0.94, 1.06 s |
| With slower polls after a redundant root response | 0.59, 0.88, 0.97 s |

The last three rows ran on an otherwise idle machine each. The first rule depended on the root, which the backlog stalled. Under the second, each new attempt filled
the link again: fragments were still 45% of what slow members received, and repeated root responses 22%.

### What remains

A relay forwards before anyone has validated the block. A cheating leader can therefore make each relay upload 16 MiB, which is 2.7 s of a
`desktop` uplink, until its term or run is timed out.
