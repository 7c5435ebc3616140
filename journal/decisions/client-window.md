# The client's window: one controller

This replaces the window of [flow control](flow-control.md), and its later exceptions in [hot-payer.md](../experiments/hot-payer.md).

## Design

| Question | Rule |
|---|---|
| How much may be in flight? | The larger of a floor and `size`. The floor is the proven rate times twice the base latency, or 1.25 times for a backlog. |
| What moves `size`? | It loses 1 for a transfer that is refused, or that waited a round in the leader's queue, down to what non-final blocks hold. Any other proof adds 0.5. |
| Did this transfer wait? | Only if both the leader's report and its own latency say so. The timestamps in its proof give the time from block to finality, which does not count. So neither a slow root nor another client's flood closes a window. |
| A small backlog | It is sent as soon as the leader's queue is empty. |
| The backlog of a stall | It goes before recent transfers. |
| A backlog that has begun to expire | It gets only its floor. Its transfers of under 8 s go first, so that a pause puts none behind all of it. |

No transfer ends without a proof, and callers get no new error. The TypeScript client and the gateway's proxy have no window or backlog.

Deleted: the latency target, the latch of 1,024 refusals and 4 s, the backlog's own count in flight, the baseline of certificates, the decrement for silence, the four reopenings (term, pause, stall and idle shard), the time of a drain,
the exemption beside a larger payer, and the longer wait of a transfer that was sent in time. Those are 12 rules; the bound by non-final blocks, the transfer's own wait and the last two rows are new.
`window.go` went from 197 lines to about 120, and the package only from 1,503 to about 1,460. Routing, hedges and retry delays are unchanged.

## Results

Simulated with the same validators, for seeds 4-6. Seeds 1-3 chose the design, and seed 6 the least window of a backlog. The figures are the p99 in seconds. Look-ups are free.

| Case | Old | New |
|---|---|---|
| 2 x 8, mostly at 0.12 cores: 14,000/s for 35 s, then 2,400/s. From 5 s after it. | 9.3, 2.4, 3.0 | 2.7, 2.3, 2.7 |
| Its goodput, /s | 8,672, 7,053, 7,729 | 8,606, 7,339, 7,504 |
| 1 x 10 at twice the CPU costs: 5,400/s for 30 s, then 900/s, three quarters of its capacity | 2.7, 3.3, 3.7 | **4.0**, 3.0, **4.7** |
| 2 x 10: 3,500/s beside 10,000/s of one payer in another client | 2.3, 2.5, 3.5 | 2.9, 2.5, 3.3 |
| 3,000/s on stalling hosts, with an outage of 15 s | 19.1, 21.9, 19.6 | 20.6, 17.4, 18.6 |
| Its slowest payment | 21.3, 27.7, 26.4 | 22.8, 18.8, 24.3 |

**Most of the earlier 22-38 s went away without the client.** With the old client, the first case had 20.1 and 5.6 s before long terms, and 2.8 and 3.6 s with them (seeds 1 and 2).

Measured once each, on 10 validators and their client on 4 cores of a busy machine, without AVX-512. Eight validators have 0.16 cores. The goodput of one build varied by over 20%, so these rank nothing.
The new client's runs precede its least window of 1,024 for a backlog.

| Case | Old | New |
|---|---|---|
| 21,000/s for 50 s, then 3,500/s: the worst committee's p99 5-10 s after it, and later | 4.0, 3.9 s | **4.4, 3.3 s** |
| Goodput; expired | 11,296/s; 256,040 | 11,133/s; 299,122 |
| 10,000/s of one payer beside 5,000/s: the others' p99 | 7.2 s | **4.9 s** |
| The flood's expired transfers | 143,903 | 0 |
| `drain-backlog` | Resumed in 6.7 s, on older validators | Passed |

## What stands in the way of 3 s

While the backlog drains, the median is 1.2 s and the p99 3-4 s. Both fall below 1 s once it is gone. Without any look-up the p99 was still 3.8 s (measured once), so the replay tables' downloads are not the cause.
We suspect the throttled members that serve the client, because the leader's queue was empty; that was not isolated. A lower floor for the backlog should help, and lets more of it expire.
In the flood, the window grows while the leader reports no queue, and that queue then reaches 2-3 s.

## What failed

| Trial (simulated unless noted) | Result |
|---|---|
| A window of the proven rate times the latency outside the queue, without `size` | Slow certificates enlarge it: 640,000 resends and half the goodput in one seed |
| Growth by 1 or 2 for each proof | Up to five times the resends, and a p99 of 7.8 s |
| Reopening by the proven rate after a stall | No faster drain |
| A base latency from the latest idle block | A block that spans a stall opened the window to 31,000. |
| An expiring backlog wholly newest first | 30,000 fewer of 460,000 settled |
| One payer also yields at slow certificates | Its neighbors still had 4.95 s, and 250,927 of its transfers expired (measured once). |
