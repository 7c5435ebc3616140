# Getting headers to the root and final blocks back

## Problem

A cross-shard payment passes through the root twice. Each time, a certified header must reach the proposer of the next root
block, and the final block must reach validators outside the root committee. A header that misses one proposal costs a
whole round. The proposer changes every 4 views, and the whole committee at each epoch switch.

## Method

All figures are simulated: real root nodes and consensus on the test host, 100 validators, 4 shards, a root of 40, rounds of
250 ms, epochs of 8 s, one-way delays of 40 to 60 ms, no CPU or bandwidth limit. Each cell is one run of 10 epochs with one
seed, so differences of a few headers are noise. Each variant changes one constant or line of `internal/rootnode`. A header
is *late* if a block that was built more than 60 ms after its submission omits it.

## Headers

| Recipients | Late, all up | Late, 10 validators down |
|---|---|---|
| The current leader, and the next epoch's first two | 96 of 509 | 77 of 371 |
| Two leaders, and the next epoch's first two | 0 of 553 | 13 of 408 |
| Three leaders, none of the next epoch | 21 of 544 | 15 of 409 |
| **Three leaders, and the next epoch's first two** | **0 of 552** | **3 of 410** |

One recipient fails at each change of leader, because a non-member learns the view only from final blocks. Two fail when the
next leader is down.

The first plan assumed that the next epoch's leader schedule is known with its seed. It was not: the schedule is drawn from
the members that are active at the closing block. Fixing all of it at the seed would keep members in it that fail during the
epoch. The seed now announces only the first two leaders, and one that has become inactive is dropped at the switch.

Verifying on arrival would cost a pairing check at each of three to five recipients. So recipients store items unverified,
and only the current leader verifies. A table of unverified headers keyed by shard and height was rejected on paper, because
the first sender could occupy each entry with a forgery. Per-sender inboxes have no shared entry.

The first cache of verified headers was keyed by header and certificate. Signers of a header can make many valid
certificates from it by adding or removing their own signatures, and each would have cost the leader a check. The pool now
keeps one verified certificate per header and ignores the others. Voters still check any certificate that differs from theirs.

## Final blocks

| Option | Reason |
|---|---|
| The root leader sends to everyone (not built) | One upload of the block per validator, and a connection to each from every leader |
| Gossip (not built) | Several copies per validator and several hops |
| A fixed tree below the members (not built) | A silent relay cuts off a subtree, and outbound-only validators need a second mechanism |
| **One subscription per follower** | One hop and about one copy; the same request also serves catch-up |

Delay is measured from the first validator that has a final block to each other validator.

| Sources at the start of an epoch | p50 / p99 / maximum delay, all up | The same, 10 down | Responses / requests per block, 60 followers |
|---|---|---|---|
| 1 | 91 / 116 / 120 ms | 91 / 117 / 900 ms | 60.7 / 17.6 |
| **2** | 91 / 116 / 120 ms | 90 / 116 / 573 ms | 63.0 / 21.4 |

The second source gains less than expected, because the ranking already puts inactive members last. It stays for members that
fail just before a switch or that vote and push nothing, which these runs do not contain. It costs 4% more responses.

Two drafts of the polling rule were dropped before they ran. Asking the source first after a timeout keeps a source that
answers requests and never pushes. Restarting at the top of the ranking after each delivery lets two colluding peers
alternate forever. The rule now asks another peer first, and restarts only after 8 blocks without a timeout or a late block.

## Faults

`TestRandomFaultsEndInOneChain` applies 8 faults per seed to 12 validators with a root of 7, on a lossy network: partitions,
pauses, power loss on one or all validators, and empty disks. The test suite runs 8 seeds. One run with 1,000 seeds had no
fork and no failure to recover within 10 s of healing.

## Forty shards on a real network

Followers now get each final block as shares from several sources ([block dissemination](block-dissemination.md#one-mechanism-for-real-networks)).
Under internet conditions they hold it 60-130 ms after the root members.

**Shape `wide` does not sustain 60,000/s under those conditions.** Measured with trial builds that log timings, on 56-60 machines of 4 cores,
with `mixed` and 250 ms rounds, one run for each row. The runs were stopped before their reports, so the figures come from the count of payments in flight. 180,000
in flight is a mean latency of 3 s, and the generator stops at about a million.

| Build; each includes the earlier changes | Result | Finding |
|---|---|---|
| f18dba9 | A million in flight after 30 s | After one missed view, root blocks of 150-172 kB missed every timeout. Polls and requests to random peers cost each `home` member 10 handshakes a second. |
| At most 120 headers in a block, one shard block per round, polls of connected peers | The same after 25 s | Blocks were 20 kB, so their size had been only part of the cause. |
| A least view timeout of 1 s | The same after 30 s | Members were timely: the proposal arrived after 205 ms, and a `home` member needed 30 ms to vote and 55 ms for the body. Reserving half of the emulated CPU for the root loop did not end the collapse. Upcoming leaders received up to 8,900 submissions, 24 MB and 700 handshakes in 10 s. |
| Members resubmit a header only after a newer root block omits it; a timeout of 500 ms, then 1 s | The same after 45 s | Full blocks defer headers, which members took for omissions. Each new header also resent all pending ones. |
| Only new items are sent, and members copy no headers while blocks are full; 1 s | 126,000-210,000 in flight for 40 s, then a million after 70 s | Not isolated. It began near an epoch switch. Before it, each change of root leader took 0.4-1.1 s. |
| The same network with the product's timeout of 500 ms, for 40 s | 132,000-517,000 in flight | |

Timeout votes were the first suspect for the remainder. [The root under load](../experiments/root-overload.md) has the causes that were found.
