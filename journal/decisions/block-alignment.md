# Aligned shard blocks

## Problem

`wide` has a median of 1.5 s and a p99 above 2 s, against a goal of 1.5 s for the worst committee's p99. A payment
[waits for three blocks](../experiments/root-overload.md#why-a-p99-of-15-s-is-missed): the payer's, the payee's and the root's. Shorter intervals cost CPU time
that root members lack, so the aim was to remove two of the waits.

## The design that was tried

The [patch](../experiments/block-alignment.patch) applies to 7be545d, with its tests.

- All leaders build a block at the same instant of each round, by the wall clock, and push its credits.
- After an *exchange* time, each leader adds the credits that have arrived to its own block, and proposes it. A claim names an outbox root and not a
  header, so two blocks can stage each other's credits. No transfer is executed twice, no header is added and no S rule changes.
- The root's round starts a *certification* time after those proposals.
- With up to 16 shards, or at a high rate, the leader proposes a block at both instants instead.
- A closing block keeps that timing, and members forward to both leaders until they have seen it.

## Results

All runs have 1,000 validators, a root of 400, `retail`, `mixed` and `wan`. Timings are given as exchange + certification, in ms.

Simulated, with preset scores, 14 s with one reshuffle, one run each:

| Shape, round | Timing | p50 | p99 | Worst committee's p99 |
|---|---|---|---|---|
| `wide`, 333 ms | Unaligned | 1.42 s | 1.87 s | 1.93 s |
| | 130 + 400 | 1.29 s | 1.68 s | 1.79 s |
| | The same with the rule for closing blocks | 1.29 s | 1.68 s | 1.79 s |
| `wide`, 250 ms | 125 + 400 | 1.24 s | 1.61 s | 1.86 s |
| `wide`, 500 ms | Unaligned | 1.70 s | 2.22 s | 2.35 s |
| | 160 + 440 | 1.42 s | 1.94 s | 2.69 s |
| `deep`, 333 ms | Unaligned | 1.18 s | 1.45 s | 1.50 s |
| | 130 + 400 | 1.18 s | 1.38 s | 1.40 s |
| | The same with one block per round | 1.19 s | 1.63 s | 1.70 s |

Measured on 24 machines of 8 cores, `wide` at 60,000/s. A trial build changed the timing every 15 s and logged every block and one payment in 37.
Each network is one run, so a row covers 15-45 s. The third network had 7.5 million accounts.

| Network, round | Timing | p50 | p95 | p99 | Certificate, median |
|---|---|---|---|---|---|
| 1, 333 ms | 130 + 400 | 1.49 s | 1.96 s | 2.23 s | 282 ms |
| | 160 + 480 | 1.57 s | 2.05 s | 4.25 s | 284 ms |
| | 130 + 540 | 1.63 s | 2.15 s | 2.47 s | 287 ms |
| | 130 + 350, two blocks per round | 1.84 s | 3.00 s | 4.77 s | 294 ms |
| | 166 + 420, two blocks per round | 1.63 s | 2.23 s | 2.78 s | 266 ms |
| 2, 333 ms | Unaligned | 1.61 s | 2.01 s | 2.63 s | 275 ms |
| | 160 + 440 | 1.52 s | 2.17 s | 3.54 s | 281 ms |
| | 200 + 480 | 1.59 s | 2.02 s | 2.70 s | 286 ms |
| 3, 500 ms | Unaligned | 1.84 s | 2.33 s | 2.51 s | 279 ms |
| | 200 + 480 | 1.67 s | 2.47 s | 3.61 s | 323 ms |
| | 230 + 530 | 1.74 s | 2.12 s | 2.58 s | 318 ms |

**Rejected: it lowered no measured p99.** It adds about 170 lines and two constants that depend on the network's round trips.

- A missed deadline costs a whole round, and a p99 allows 1% of misses. At 200 + 480, 8% of the payments missed the exchange and 6% their root block.
  In simulation a certificate's p95 is 20 ms above its term's median; on real machines it is 51 ms above, and the terms' medians span 226-341 ms from p5 to p95.
- The payments that missed nothing still had a p99 of 1.67 s, even at 130 + 400.
- An unaligned payment's `settled` comes from the fastest node that the client polls. An aligned one waits for its entry node's `committed`, about 70 ms later.
- At 500 ms rounds, certificates took 40 ms longer, probably because the 42 validators of a machine execute at once. The patch may gain more on
  separate machines, and on `deep`. Neither was measured.
- A second header per shard grew root blocks from 23 to 37 kB, and their time to finality from 0.59 to 0.69-0.76 s.

The wrong guess was that the waits set the tail. They set the median.

## Where the time goes

A fourth network ran e3cb5aa with only the logs added: `wide`, 333 ms rounds, 60,000/s for 95 s, three reshuffles. Every transfer settled and the audit passed.
The median was 1.62 s, and the payer committees' p99 was 2.6 s at the median and 5.1 s at worst. The 10 s windows had a p99 of 3.1-4.5 s for the first 40 s, and
2.0-2.7 s afterwards. The p95 of 1 s windows was 2.01 s at the median and 3.68 s at worst, so reshuffles were not invisible.

| Step, ms | Simulated median | Mean of the slowest 1% | Measured median | Mean of the slowest 1% |
|---|---|---|---|---|
| Until the payer's block starts | 216 | 356 | 257 | 1,719 |
| Until the payee's block is proposed | 274 | 367 | 287 | 726 |
| Its certificate | 255 | 270 | 268 | 435 |
| Until a root proposal has both headers | 246 | 456 | 259 | 470 |
| Final at the median validator | 525 | 543 | 582 | 619 |
| At the client, which polls the fastest one | -61 | -66 | -57 | 36 |

**The measured tail comes from slow leaders.** One of the 24 machines was slow: its leaders' certificates took 410 ms at the median and 1.9 s at p99, against
235-294 ms and 0.3-0.7 s elsewhere. It had the leaders of three of the four terms that ended by force, and the only root leader whose run was nullified. Those
shard leaders had capacities of 1,011-1,706, like most leaders, so no filter saw them. After two of the forced ends, most of the oldest transfers reached only the fourth to sixth block of the new leader.

Network 2 was alike. Its eight forced ends had their leaders on two machines, with a certificate p99 of 0.98-0.99 s against 0.34-0.58 s elsewhere. All eight
fell in aligned periods, which were two thirds of that run.

Regular handovers hardly matter. Of the slowest 1% in network 4, 4% were in a payer's closing block or the two after it.

`deep` ran once in the same way at e78ec52, with 15,000/s and 7.5 million accounts. Its median was 1.31 s, its worst committee's p99 4.4 s, and its
reshuffles were not invisible. The load began in epoch 1, when two `home` machines led and lost their terms. Both had the capacity 1,241, like 13 other
leaders, which points to the median that a validator gets until two leaders have measured it. After the first 20 s, the sampled payments had a worst
p99 of 2.0 s, and the slowest 1% waited 776 ms for a root proposal instead of 249.

## The epoch switch

An epoch starts only once the previous one's last block is final. A first leader that was no member of the previous root learned that as a follower, so the
first run now goes to one that was (1e5a0ba). The set of leaders is unchanged (L2).

| Measured | Switches | From finality at the median member to the next proposal, at most | Over 90 ms |
|---|---|---|---|
| Before, networks 1 and 2 | 14 | 130 ms | 4 |
| After, networks 3 and 4, and `deep` | 17 | 44 ms | 0 |

On `wide` under load, a switch still leaves 524-681 ms between two final blocks. That exceeds a round of 333 ms by 190-350 ms, where an invisible reshuffle allows 250, and
one of 500 ms by 60-170 ms. A shorter pause needs faster finality, or an epoch that starts on a block that is not yet final.
