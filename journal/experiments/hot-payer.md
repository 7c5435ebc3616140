# The hottest payer's committee

## Problem

In `retail` at 60,000/s, one payer sends 3,000/s, so its committee carries 4,400/s. On 1,000 processes at 511243f9 it had a p50 of 4.7 s against 2.8 s in
the others, and set the worst p99 of 10.9 s. Its `desktop` members used 0.14-0.34 of their 0.5 cores. The hot payee's committee was no slower than the rest.
[Slot moves](../bugs/bug-k16-slot-move-freeze.md) delay too few of its payments to cause that.

All further figures are simulated, with 2 committees, unless noted. A list has one figure for each seed. Seeds differ more than most changes do.

| Case | Network | Load |
|---|---|---|
| Slow hosts | 50 `mixed` at 0.4 of their CPU, 500 ms rounds. 70% stall, and 38% pause for 2-3 s every 7 s. | One payer at 3,000/s, and 2,800/s `uniform` |
| Flood | 40, of which 32 have 0.12 cores | One payer at 10,000/s, and 4,000/s `retail` |
| Overload | One committee of 9 with 0.15 cores | 20,000/s `retail` for 21 s |

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Beside other payers, a payer took only half of what they left of a block. | With 16,000 queued after a pause, blocks held about 1,000, which is the arrival rate. Members then ended the term for late service, and the successor started as low. | The rule is deleted, with its exemption after a stall. |
| After 1,024 refusals, the client steered its window by latency, which includes the root's. | The client held 25,000 transfers for 30 s while the leader's queue was empty. | It shrinks the window only while a proof's load report shows load. |
| A hedged transfer's proof comes from its first attempt, but counted for its second. Every older attempt then looked overtaken. | At a latency of 2.7 s with 250 ms rounds, 8 committees got 148,000 resends for 300,000 transfers. | Such a proof counts as a whole latency old: 18,000. |
| Each certificate that a pause of 1-2 s delayed cut the block limit by a quarter. | From 5,084 to 1,077 | A step of two rounds in the latency is a stall, unless it keeps rising. |
| The target latency was fixed. | Where hosts stall, certificates take 550-1,250 ms at any load, so the limit stayed near the load. | Two rounds plus twice the term's lowest latency, up to five rounds |
| A late acknowledgement reset the window to the leader, although relays end there too. | With CPU times 2.5 times as long, half of the hot shard's forwards were relayed. | The direct window shrinks only after a timeout: a quarter. The payer's median p99 fell from 5.7 to 4.8 s. |
| A head's age included the root's delay, so a slow root made shards `slow`. | Read in the code, after a real shard was `busy` for 7 s | It counts at most one round for each root block. |

**A stall is no overload.** The client used to forget its refusals at any gap of 1 s between proofs. After a handover, a true overload then filled the leader's queue again. We first
deleted that rule, because the load report seemed to suffice. But slow hosts always report some load, so after a power loss on 1,000 processes 8,742 payments expired beside short queues (the likely cause).
Now a gap of 2 s suspends the latency target for three times its length; with 1 s, takeovers kept an overloaded committee saturated. After a simulated outage of 16 s, the worst p99 was 19.9, 19.7 and 20.3 s instead of 19.1, 27.7 and 32.2 s.

**Catching up is no flood.** On slower hosts at c2a278e4, a slow leader kept a short queue for 12 s, which closed the payer's window. Its successor refused 2,527 transfers, and one second's
payments then took 11-14 s beside an empty queue: they yielded to newer ones in a window with no room. Now a payer is limited only while its backlog exceeds 4 s of the proven rate or 12,000 transfers.
A smaller backlog is sent as soon as the queue is empty. In the client's model the longest wait fell from 10.7 to 7.7 s, of which the refusals and the root take 6.8; the simulator did not reproduce the episode.
With only the bound of 6 s, a burst of 18,000/s raised the other payers' p99 to 3.3 s, instead of at most 2.3.

## Floods without the rule of one half

A slow leader spent a third of its CPU on receiving the flood's backlog, which each takeover sent again. So one payer's window now follows the
load report from the start, and opens with 8,000/s times the latency. The figure is the share of the other payers' payments above 3 s, in percent.

| Flood | Seeds 1-6 |
|---|---|
| 3fb24e1b | 0.2, 34.7, 9.6, 10.5, 0.8, 20.3 |
| No half share, with the window controller below and a short target | 6.6, 32.0, 2.5, 12.6, 0, 16.8 |
| The payer's window, opening at 2,048, with the half share | 0, 0.2, 8.0, 0, 0, 0.4 |
| The same without it | 0.4, 14.6, 0.3, 1.0, 0.2, 2.3 |
| **Chosen** | 0.6, 3.4, 2.5, 1.6, 6.5, 0.3 |

The half share is still best in a flood. It lost because it halves what the hottest payer can sustain, and that payer sets the network's rate. A first window of 2,048 would
delay a payer of 3,000/s for its first 7 s on slow hosts (computed). In about one seed of five, slow leaders still replace each other for 10 s or more.

| Slow hosts, the hot payer | p50, s | p99, s |
|---|---|---|
| 3fb24e1b | 3.4, 2.3, 2.4, 5.3, 2.5, 3.1 | 7.6, 5.9, 6.9, 23.6, 7.9, 9.0 |
| Only without the half share | 2.6, 2.1, 2.4, 4.4, 2.3, 4.2 | 5.4, 6.2, 6.9, 12.5, 7.6, **27.9** |
| The first four changes | 2.2, 2.1, 2.0, 4.3, 2.4, 3.8 | 4.3, 5.2, 5.0, 14.0, 9.9, 13.2 |

Other commits changed the seeds' committees before the last row. In seed 4 the quorum is near its capacity.

Measured on 1,000 processes at d0c91f20, which has the first four changes and others' work, that committee's p50 was 1.60-1.72 s against 1.54-1.57 s overall. Its p99 was 2.7, 2.6 and
**4.3** s in three runs. In the last, its leaders took up to 680 ms to build a block.

## Rejected

| Option | Result |
|---|---|
| A bound on the work in flight besides the rate, both from the best of six certificates ([patch](hot-payer-window-controller.patch) for 955a67d7) | No gain on slow hosts, and 4,410 instead of 4,630/s in the overload |
| The client's window by the reported queue age alone | The overload settled 4,250 instead of 4,570/s, because its excess also waits at members. Applied to all flows, one flood throttled the other payers. |
| Faster growth of a payer's window while the shard is idle | The flood overshot at its start: a median of 10% late instead of 3%. |
| A term that starts at 1.5 times the proven rate | 3.0% late in the flood instead of 1.6% (medians of 10 seeds) |
| A term that starts at its predecessor's reported limit, up to twice the proven rate ([patch](hot-payer-first-limit.patch) for 4a6b0a5e) | The hot payer's median p99 fell from 2.46 to 2.31 s, but the flood had 4.1% late instead of 2.2%, and a cheater could overload its successor. |
| A term that starts below 4,096/s if measured capacities are lower | More payments expired in the test of [K15](../bugs/bug-k15-committee-falls-behind.md). |
| The half share only while certificates are slow | The hot payer's median p50 was 3.3 s, against 2.5 s without any. |
| A target of two rounds above the lowest latency | A saturated committee certified in 660-790 ms, nearly the original limit of K29. The hot payer's median p50 rose by 0.06-0.15 s. |

## Scenarios

Small copies on 4 shared cores without AVX-512, measured once each. None violated P1-P5. The full files were not run.

| Scenario | Copy | Result |
|---|---|---|
| `payer-burst` | 1 x 10, and a burst of 18,000/s | Passed |
| `hot-payee` | 2 x 10 | **5.4 s**. Simulated with 2 x 20: 2.3, 2.7 and 3.0 s, against 2.0, 4.9 and over 30 s at 3fb24e1b |
| `flooding-payer` | 2 x 10 | **4.7 s** |
| `drain-hot-payer` | 2 x 10, whose quorum needs a `home` machine once a leader pauses | **23.5 s**. A shorter simulation with 2 x 25 had 4.7-5.0 s. |
