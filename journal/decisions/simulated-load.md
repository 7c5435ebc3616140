# Real load sizes in the simulator

## Problem

`simulate-scale` ran 200 transfers/s without faults, execution time or TCP, so it could not compare designs for the payment path.

## Options

| Option | Why not, or why |
|---|---|
| One transfer stands for 50 | The latency study did this. It needed edits in block sizing, admission and two message types, which every change of those would break. |
| A transfer with 50 payees stands for 50 | Not built. Limits already count payments, but a payment has a quarter of a transfer's bytes. |
| **Real transfers, and shared results** | No message is interpreted. Validators reach verification and execution through `compute.Engine`, where the simulator charges CPU time and executes each block once. |

Each event loop is now a thread of the simulated CPU, so a long block no longer delays the root loop by its whole duration. The earlier model capped a machine's
backlog at 1 s; a slow machine now falls behind, and drops messages.

The TCP model has CUBIC, slow start after idle, retransmission after 1.25 round trips or a timeout, and in-order delivery. A test holds it to the Mathis formula's
2 Mbit/s at 100 ms and 0.5% loss, within 30%. It has no queue overflow, lost acknowledgments or message priorities, and was not compared with a real kernel.

## Cost

Measured once each, on a shared 32-core virtual machine.

| Shape | Simulated time | CPU time |
|---|---|---|
| 2 x 25 at 3,000/s | 60 s idle, 15 s loaded | 21 s |
| 4 x 25 at 6,000/s | 60 s idle, 20 s loaded | 45 s |
| 40 x 100 at 60,000/s, 500 ms rounds | 33 s idle, 10 s loaded | 16 minutes |
| The same, 250 ms rounds | 65 s idle, 15 s loaded | 33 minutes |

The profile is flat: every validator still decodes and hashes its own messages.

## What it showed

All simulated, one run each, with `mixed`, `wan` and `retail`.

The time since genesis decides the result, because capacities start unknown. Before the changes of leader choice, 4 x 25 had a worst p99 of 25 s after
10 s, 3.5 s after 40 s and 1.9 s after 130 s. A wrong guess: that the first figure was a fault of the new CPU model.

| 40 x 100, root of 600, 60,000/s | Commit | p50 | Outcome |
|---|---|---|---|
| 500 ms rounds, 33 s after genesis | 2f53c6e | 1.75 s | p99 of 7.3 s; `home` and `weak` machines had led 31 of 82 terms |
| 250 ms rounds, 65 s after genesis | afc4eae | 9.9 s | p99 of 1.7 s for 3 s, then the root stalled. Its median member sent 1.6 MB/s of root traffic, above a `home` uplink. |
| 500 ms rounds, 65 s after genesis | efbc8dd | 1.76 s | All 900,000 settled, with a worst p99 of 2.5 s. The 15 s of load had no reshuffle. |
| 250 ms rounds, 65 s after genesis, with a pipelined root and smaller root blocks | 71ad15a | 1.43 s | All 720,000 settled in 12 s of load that began with a reshuffle. The worst p99 was 2.2 s, and the client sent 5.8% extra copies. |
