# One peer requester

## Problem

State sync, the archive, the root follower, the root engine, the query router and ancestry each chose peers, timed out and retried by their own rules. Only state sync
remembered slow peers or adapted to a slow link. Among 1,000 processes, lagging `weak` machines received 80-400 kB/s of sync responses for a chain that grew by about 70 kB/s,
beside pushes that they had to drop and 100-370 kB/s of archive copies.

## Decision

A `requester.Call` asks one peer at a time until its caller ends it. The caller supplies the peers, sends the message and verifies the answer. The package comment has the order of peers.

| Choice | Instead of | Why |
|---|---|---|
| A call retries by itself | State sync's expiry, after which the caller asked again | It replaced speculative probes, the list of expired requests and the random order of chunks. |
| Timeouts follow the lower of the last two latencies | The peer's own latency | A peer that answers just in time doubled its own timeout. Only a slow local link raises two in a row. |
| Failed peers rotate within each call | One shared rotation | Two calls can otherwise each keep the peer that lacks its item. Ancestry's first conversion had that fault, with three pages and three peers. |
| Callers exclude the peers that denied an item | A count in the requester | Silent peers never deny, and would come first forever. |

The archive's directory poll and handover need many answers, and the Go client runs on goroutines, so they keep their own loops.

**It saved no lines.** State sync lost about 270, but the package has 460, and the follower's new rules added about 230. The other callers kept their size: most of their code is about denials, leases and relays.

## Results

Simulated. With 100 peers that answer in 100 ms, a faulty fifth raises the mean time of 50 items by 0.5% if it refuses or lies, 2% if it is silent or answers just in time, and 5% if it accepts and stalls.

A download of 7 MB from 25 members, with round trips of 20-200 ms, median and worst of 7 seeds:

| A fifth of the members | Before | Now |
|---|---|---|
| Honest | 3.0, 3.6 s | 3.0, 3.6 s |
| Silent | 3.0, 4.9 s | 3.0, 4.9 s |
| Just within the timeout | 3.0, 4.6 s | 3.0, 4.9 s |
| Flips a bit | 3.0, 4.3 s | 3.0, 4.2 s |

At 0.6 Mbit/s, the epoch that waits for such downloads ended after 43-52 s before (21 s for one seed of 8), and after 45-52 s now. A draft that also measured the latency of refusals
needed over 69 s and stalled the shard: they overtake chunks on a slow link, so every chunk timed out.

## The root follower

- A server answers every request: with the data, a notice that it has none, or first a notice of a large response.
- After a batch of blocks, the follower takes no pushes until a peer has nothing more. The archive copies nothing meanwhile.
- It verifies one certificate for up to 8 blocks. The others get a proof through their descendants, so no unverified one is stored.
- After 16 late rounds it prefers a checkpoint to over 32 blocks. Checkpoints exist every 256 blocks, which bounds the lag of a machine that is slower than the chain.
- A body stays encoded until its proof is verified. Dropping unrequested responses was rejected, because a lag hint gets any peer asked.

Simulated: a follower misses 20-110 blocks, and its link then carries a multiple of the chain's bytes. Pushes of these small blocks take 3.5 times their size, and a response takes seconds.

| Version | Lowest multiple tried at which it stayed near the head |
|---|---|
| Before (one run each) | 16; at 8 its lag grew without a bound |
| The requester, and no pushes after a full response | 8 |
| Also notices, and an overtaken response starts no request | 6; 4 for one seed of five |
| Pushes in flight no longer renew the subscriptions, and the wait for an announced response doubles | 2.5, with lags of up to 30 blocks. At 1.5 it reaches the head only at times. |

Each failure was the same: more than one response in flight, and no rule that lowered that number. Latencies that decayed after timeouts, and a new call after each silence, both brought it back.
A first version let one cheater suspend the pushes of every follower, by a false lag hint and a long response of old blocks. That now needs two slow responses in a row,
and a hint alone polls no other peer (`TestFalseLagHintsNeitherStopThePushesNorCausePolls`).

A member that restarts in a stalled shard makes its next block after 2.2 s instead of 2.8 s (14 seeds). None of this was measured alone on a slow processor.
