# Request routing and proofs for clients

## Problem

Any node must take any request, any node may lie, and a quarter of the validators change committee every epoch.
At 60,000 transfers/s, each transfer needs two verified statuses. A self-contained balance proof is about 1,550
bytes even with 64 accounts (measured), and a root certificate takes about a millisecond to verify, so one such
proof for each status is too expensive.

## Proof of a status

| Option | Cost for each transfer |
|---|---|
| A self-contained state proof for `committed` and for `settled` | Over 3,000 bytes (extrapolated from the balance proof) |
| An outcome path under a header proof that the message shares; `settled` from the destination's cursor | 482 to 486 bytes for both statuses (measured) |

We use the second. State proofs remain for expiry, for a repeated transfer and for a member that skipped the block.
[entry-nodes.md](entry-nodes.md) records how the paths shrank later, and replaces the failover and costs below.

The cursor proves more than is needed: that the destination applied every credit of the source block. Credits
arrive in whole batches, so this costs no time. After a state proof the position is that of a later header, and
`settled` can take a block or two longer.

## One path for local and routed requests

A member could have answered its own clients directly, with routing as a second code path. Each waiting request
would then need a migration when the node leaves its committee or falls behind. Instead the router always sends a
request to a server, which is the local one when possible, without encoding. A server that can no longer serve
answers "not serving", and the router resends. Reshuffles, lag, restarts and dead peers are the same retry.

The router verifies what members send, because callers with curl cannot. It needs no signature check: it compares
the proof with its own last 32 root blocks, and holds an answer from a member that is ahead until the block arrives.

## What failed

All accepted requests first used a timeout that doubled from 1.5 s. In simulation, a balance read with a 5 s deadline
failed when 3 of 4 members had stopped following the root, since they accept a read and never answer it. Reads now
move on after a fixed 1 s. Transfers keep the backoff, because a repeat costs a signature check and a state proof.

A conflicting outcome looks like proof that the transfer failed. It is not: an id can be used again
once its outcome is pruned, so an old transfer that committed would read as a conflict. Below the prune watermark,
the status is `pruned`.

## Client failover

Heartbeats on streams were considered and left out. They detect a paused node, but not one that drops transfers,
so a timeout for each transfer is needed anyway. Only a transfer's first timeout counts against a node, and late
settlement never does; otherwise one stalled destination would make the client abandon the members of every shard.

## Cost

Measured with `go test ./client -run NONE -bench Submit -benchtime 100000x -cpuprofile cpu.out`: 4 shards, about
13,000 transfers/s over loopback HTTP/2, scripted consensus, on a shared 32-core AMD EPYC. Ranges cover three runs,
and exclude garbage collection and the HTTP/2 goroutines.

| Part | CPU for each transfer |
|---|---|
| Client: `Submit` | 2.2 to 3.0 µs |
| Client: tracking goroutine, with the outcome path | 6.6 to 7.3 µs |
| Client: stream goroutines, with header proofs and certificates | 5.1 to 6.7 µs |
| Node: API handlers | 6.0 to 6.7 µs |
| Node: signature check | 38 to 39 µs |
| Node: rest of the query loop, with the simulated host | 17 to 20 µs |

Only one member pays the node's costs. The tracking goroutine limits one client to about 140,000 transfers/s
(extrapolated). Signatures are verified for each request separately, so one sender's bad signatures cannot slow
another's batch; merging requests is the next gain to try.
