# The leader's queue: choose at block time, and look up nothing

## Problem

A leader cost 1.5-1.7 times a member, and the hottest committee's `desktop` leader limited the network's rate. One profile at 10,000/s of `retail`
(8 validators in one committee, 750,000 accounts, AVX-512; measured at 7f7894a):

| Part of a leader's 28 us | us | Bound |
|---|---|---|
| `Build` | 8.3 | That of a member's execution |
| Signatures | 4.4 | That of a member |
| Prefetch and `CheckAdmission`, before `Build` looked the same records up again | 3.8 | 0 |
| Two fair queues, a table of copies with its hash, and two quotas | 3.0 | 0.05: one append and one copy |
| Its own clients, an eighth of the load | 2.5 | See below |
| Encoding, compression and fragments | 1.1 | That of a member's decoding |

So a leader need cost no more than a member, plus the decoding of forwards.

## Decision

The queue is one list for each sender. While all of it fits in half of the block, the leader takes it whole. Otherwise it ranks each transfer by the
weight that its payer has up to it, finds the highest rank that fits with a histogram, and lets the senders take turns within the next one. The same
ranks choose what to refuse. The chosen transfers are verified in one batch, and `Build` is the only look-up.

| Threat | Earlier | Now |
|---|---|---|
| A member forwards transfers that cannot execute, from any number of free keys | Looked up and verified without a bound for each block (load-7) | They share the first rank with other senders. One second round replaces what `Build` excluded, without the senders that wasted most of their turns. |
| A member names another's payer | Separate unverified queues | A flow is one payer at one sender, so each cheater adds at most 1 to the factor on the payer's rank |
| Copies | A hash for each transfer | `Build` excludes them, and the signature cache spares their verification |
| A batch outweighs its payer's share of every block | Virtual time | A deficit, as in deficit round robin |

| Not built | Why |
|---|---|
| Cheaper incremental fair queues | They would still cost a map entry and a heap operation for each transfer, also without a backlog. |
| Half of each block by sender, and half by payer | A flood through all members would take half of the capacity from the other payers. |
| Demoting a sender for its recent waste | 20 cheaters could each take one block in turn, and clients can cause waste at an honest member. |
| Verifying ahead in the background | It would save 13-26 ms of a block's latency at 9,000/s (computed), and halve the batches. |
| Trusting the forwarding member's verification | The leader's vote would no longer count in the bound on forgeries, and members must verify anyway. |

A first version divided the space among a sender's payers before it looked at their transfers. With 169 payers of 256 payments each, every share was
96, so it refused them all. It now keeps the lowest ranks.

## Members

Admission looked up a transfer three times too. `CheckAdmissions` applies a request like a block, and checks alone only what that excludes.
A member also verified its own clients' signatures again in the block. `compute.Cached` remembers 4,096 valid ones, with their whole bytes.

Skipping the verification at the entry member would save more, because its batches are small. It was not built: any client could then make the
leader's batches fail, and the leader could not tell a cheating member from a deceived one.

An entry still costs about 20 us for each transfer, so the Go client sends none to the leader. That took a leader of 8 from 23.1 to 18.9 us (`uniform`, AVX2, one run each).

## Caps

`MaxTransferRate` and one block of 8,192 in a half round capped a committee far below what unthrottled machines execute. Larger blocks would have changed the bounds of
payloads, proofs and cursors. Instead the leader starts the largest block as soon as its limit has earned one, and the rate is 131,072/s. A flood that a quorum can
execute and that pays its fees can therefore build a replay table of 17 million entries instead of 4.6. The queue holds two seconds of the proven rate.

## Results

Measured as above, one run each, in us of CPU time for each transfer:

| Build | Leader | Member |
|---|---|---|
| eb550a5 | 28.5 | 19.3 |
| 7f7894a | 28.1 | 18.3 |
| With the queue, batched admission and the cache | 21.8 | 19.7 |

The queue no longer shows in the profile. The rest is what a member does too.

With the faster ledger and signatures too, in alternating runs on a busy machine. Its load raised eb550a5's first row from 28.5 to 44.9, so the ratios are uncertain.

| Leader, us | eb550a5 | Now |
|---|---|---|
| `retail`, AVX-512 | 44.9 | 15.6 |
| `uniform`, AVX-512 | 47.4 | 17.8 |
| `retail`, AVX2, two runs | 38.5, 50.1 | 17.9, 18.3 |
| `uniform`, AVX2, two runs | 38.1, 51.5 | 22.1, 22.9 |

A leader then cost 0.9-1.05 times a member. The first `uniform` pair on AVX2 misses the aim of one half.
