# Peer transport

## Problem

A test network runs 1,000 validator processes on one machine, each with hundreds of peers. Most
messages are small and one-way, such as a vote to a leader that rotates, so the fixed cost of each
message and each connection dominates. Links must also recover within seconds after a partition, and
one fifth of the authenticated peers may be hostile.

All measurements are from a shared 32-core AMD EPYC virtual machine with other builds running.

## Detecting a dead link

| Option | Extra messages | Verdict |
|---|---|---|
| TCP defaults | None | Retransmission backs off exponentially, so recovery can take as long as the partition did |
| A ping each second on each link | 200,000 pings/s at 1,000 processes with 200 peers (extrapolated) | More work than the consensus traffic |
| Acknowledge each unanswered send | Up to one for each sparse one-way message | Doubles the cost of votes |
| `TCP_USER_TIMEOUT` of 4 s | None | Chosen, but it cannot see past a proxy that acknowledges bytes |
| A probe added to a write after 3 s without inbound bytes | At most one reply in 3 s on a one-way link | Chosen to cover that case |

The probe has the longer timeout (5 s) because an overloaded peer answers late, and a false positive
costs it a handshake. The kernel acknowledges however busy the process is.

Measured once each, with a socket filter that dropped all packets and a sender at 10 messages/s:

| Partition, s | 2 | 3.2 | 5 | 10.3 | 15.6 | 31 |
|---|---|---|---|---|---|---|
| Connection aborted after, s | - | - | 4.3 | 4.3 | 4.3 | 4.3 |
| First new message after healing, s | 1.2 | 1.3 | 1.3 | 1.4 | 1.6 | 1.6 |

## Simultaneous dials

The usual rule keeps the connection that the lower ID dialed. It fails after a power loss: the
survivor prefers its dead connection and refuses the new one. Here both sides send on their newest
connection and read from all. One second later the lower ID half-closes the older one, so nothing in
flight is lost.

## Memory for incomplete messages

The first design reserved each announced size from one semaphore. A few peers that announce 8 MiB
and then send slowly would hold it and block every honest block. A limit for each peer alone allows
200 x 8 MiB. The budget therefore never waits: when it is exhausted, the connection with the largest
incomplete message is closed. Complete messages wait in an inbox that is served round-robin.

## Cost

Measured with `go test -bench . -cpu 1,2 ./internal/transport`; both ends run in one process.

| Figure | 1 thread | 2 threads |
|---|---|---|
| Heap and stack for one end of an idle connection | 11.6 kB | 10.9 kB |
| Round trip of a 100-byte message | 170 us | 153 us |
| 256 KiB messages, one at a time | 219 MB/s | 272 MB/s |

## Threads for each validator

Measured with 24 validators in 3 committees, workload `retail` at 1,000 transfers/s for 12 s, in three
alternating pairs of runs:

| `GOMAXPROCS` | CPU seconds of all validators | Settlement p50, ms | Settlement p99, ms |
|---|---|---|---|
| 1 | 48.7, 51.5, 47.9 | 598, 761, 997 | 817, 1,446, 2,645 |
| 2 | 56.4, 53.5, 53.5 | 601, 811, 1,325 | 1,305, 2,377, 2,408 |

One thread used about 9% less CPU, so `cluster up` selects it when validators outnumber cores. Latency
rose from pair to pair under both settings. The machine was shared and the cause was not isolated, so
these runs do not rank the settings by latency.

## Fragments

A large low-priority message that had started delayed a vote behind it: 1.6 s for a 200 kB snapshot
chunk at 1 Mbit/s (extrapolated). Messages now travel in fragments of 16 KiB, and one of a higher
priority can interrupt after any write. Interruptions nest, so a fragment needs no message id.

## Connection count and idle cost

With 1,000 validators, processes held 300 to 500 connections, and the garbage collector scanned each one's stack and
objects. Two causes: members of the next root connected to all 800 scheduled leaders, although an epoch has 15 runs;
and the query of the root at each start left its connections open for 120 s.

Measured on a shared Zen 5 machine, `mixed`, 500 ms rounds, no load, one run each. Small clusters ran side by side.

| Change | Validators / root | CPU per validator before and after, ms/s | Kept |
|---|---|---|---|
| Pooled buffers for certificate checks, no write deadline timers, fewer readings of the CPU clock | 40 / 16 | 11.2, 10.4 | Yes |
| Those, the two causes above, and the work of the same day on GC headroom and snapshots | 440 / 300 | 15.8, 9.7; 406 and 193 connections | Yes |
| Raw socket system calls, which do not wake the runtime's monitor thread | 40 / 16 | 10.4, 10.2 | No: they would delay preemption |
| Huge pages for the heap / for the program text | 40 / 16 | 9.3, 9.6 / 9.4 | No |
| `SCHED_BATCH` / one thread for `rack` validators too | 60 / 24 | 7.7, 7.8 / 7.7 | No |

Fewer connections cost more handshakes: at 440 validators, 1.6 instead of 0.2 per second each, since the old code had a
nearly full mesh. The remaining profile is flat: pairing checks 27%, signing 3%, handshakes 8%, socket reads and writes 10%,
the Go scheduler and its monitor thread 11%, logs 5%, probes 3% and the maintenance pass 2.5%.

## Start of a large network

`cluster up` took 120 s for 1,000 validators on 32 cores. No committee was at fault: the root's first block came after 107 s.
Every validator queries the 400 root members (S6), which needs about 320,000 handshakes (computed), and redialed each stopped
peer every second. One committee then lost two more terms under `weak` leaders, because epoch 0 has no scores.

Dials after a refusal now share 16 slots per process, and `cluster up` starts the root last. Together with the larger GC
headroom, the same start then took about 44 s (one run, with 45 s epochs). With 440 validators on 14 cores
that gained nothing (25.5 s before, 27.0 s after). With 1,000 on 14 cores, open sockets fell from 1.1 to 0.63 million, but no
variant was ready within 150 s. While the root stalls, followers and members keep dialing new peers.

## QUIC for fragments, votes and heartbeats

A lost TCP packet blocks every later message of its connection. [`peer-transport-quic.patch`](../experiments/peer-transport-quic.patch), on f1b3147, sends each
consensus message of up to 32 KiB on its own quic-go stream when `SALVORA_QUIC` is set. Bulk traffic stays on TCP.

Measured with 3 x 100 at 4,500/s under the [internet conditions](block-dissemination.md#results). Each variant had its own 15 machines, and QUIC ran on two different sets.

| Transport | Worst p99, slow machines barred from leading | The same, by measured capacity | Validator CPU per transfer per member | CPU of a 100-byte round trip on loopback |
|---|---|---|---|---|
| TCP, CUBIC | 2.77, 2.98 s | 5.8 s | 74-80 us | 32, 33, 37 us |
| TCP, BBR | 2.99, 2.30 s | | 77-80 us | |
| QUIC | 26.6 s; 35.7 s with 3% expired | 56 s with 20% expired | 101-134 us | 71, 72, 73 us |

TCP stays. With spare fragments, and quorums that need no particular vote, head-of-line blocking costs little: BBR gained nothing clear either.
QUIC doubles the CPU of a message and adds a second handshake. The likely cause of its collapse is that `home` members, which the root quorum
needs, have no CPU to spare; that was not isolated, and the CPU figures of collapsed runs include their retries. The prototype was not tuned.

Connections still ask for BBR, which costs one socket option. `SALVORA_TCP_CONGESTION=cubic` turns that off.

In a profile of `desktop` validators at that load, reading took 6.5% of the CPU, writing 6.2%, handshakes 1.3%, and verifying and relaying fragments 1.6%.
Over half of the reading and writing is system calls, so the transport was left as it is.
