# One controller for block size and timing

## Problem

At b4ee068, four controllers reacted to certificate latency: the block limit, the cadence with its credit and split blocks,
the flood share and the credit windows. A forced end halved the limit, each failed term quartered it, and a new leader read
its predecessor's load report. So a crash was treated as an overload. After a stall of 21 s a committee executed
75-1,700 transfers/s for 14 s, and after an overload one that carried 20,000/s drained at 1,000-3,000/s (measured).

## Options

All start a block every half round, and take the work in flight divided by a certificate's latency as a proven rate.
The figures are simulated, one run for each seed:

    salvora-lab simulate-scale --hardware mixed --validators 50 --committees 2 --rate 3000 --duration 25s --burst-rate 24000

Leader choice and the client changed between rows, and the seed moves the leaders, so differences under 0.5 s are noise.
In seed 2, `home` machines still led. They carried 5,500/s, and up to a quarter of the burst expired under each of the last three options.

| Controller | Other payers' worst p99, seeds 1 / 2 / 3 | Burst's p99, seeds 1 / 3 |
|---|---|---|
| A window: 3 uncertified blocks, sized by the maximum of 6 samples for 500 ms of queueing (45e2813) | 3.4 / 3.6 / - s | 18.0 / - s |
| The rate, plus half of the missing work in flight, for 375 ms ([patch](../experiments/block-size-flight.patch) for 4ddd994) | 3.4 / 4.5 / 3.3 s | 14.3 / 17.8 s |
| The same for 250 ms | 3.6 / 4.2 / 2.3 s | 14.6 / 20.0 s |
| **The rate, times target over measured latency, for 250 ms** | 2.5 / 3.9 / 2.6 s | 12.4 / 14.7 s |

The window was the first guess, because a maximum filter ignores a stall by itself. But its three blocks of 5,500 payments left
together and were followed by a gap of 800 ms. Certificates took 0.8-1.1 s, and acknowledgements waited behind the fragments, so
members hedged forwards that had arrived. With even blocks, certificates take 0.4-0.7 s.

A version of the chosen rule in which no timely certificate could lower the limit oscillated between 330 and 1,770 payments.
Only a block that was not full now keeps the limit.

A stall is recognized by a latency above `LeaderTimeout`, and discards the samples of the blocks in flight. A new leader starts
from the highest rate of 12 consecutive final blocks. That history covers two terms, and the first block after a failed term is
small. Otherwise a quorum that had become much slower would never certify a first block.

## Results

Simulated at 81f4362, with `--fault pause:committee-0@5s+20s` and no burst. No transfer expired.

| Seed | Transfers proposed in each second after the stall |
|---|---|
| 1 | 7,136, 16,023, 10,043 (drained) |
| 2 | 8,377, 9,700, 10,397, 8,715, 2,946 (drained) |
| 3 | 4,916, 7,833, 9,707, 13,223, 1,735 (drained) |

The first second has 37-81% of the run's best second, and so **misses the aim of 90%**. This committee had only ever carried
1,500/s, so its peak was unproven, and the limit needs several certificates to find it. The leader also verifies the whole backlog
in that second. Where the peak is proven, the model in `TestL6NewLeaderResumesAtTheProvenRate` has over 90% from the first second.

`drain-backlog` passed on real processes (measured once at 4ddd994, on a busy 32-core machine): payments that were sent as the
stall of 10 s began settled after about 11 s.

Empty blocks keep their interval of three rounds. Eight idle validators with production defaults wrote 3.6-4.5 GB a day
each (extrapolated from 40 s of `write_bytes`).

[committee-peak.md](../experiments/committee-peak.md) has the later changes to the block interval, the target and the first rate.
