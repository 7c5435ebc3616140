# The CPU budget of a light validator

A `weak` machine has 30 ms of CPU time a second and a 5 Mbit/s downlink. Among 1,000 processes at 60,000 transfers/s, with 40 shards and 250 ms rounds, 26 of 100
were ready on Zen 5 hosts and 17 on Zen 3 hosts. [The light role](../bugs/bug-k11-weak-validator-never-ready.md) existed, but it was not cheap enough, and was reached too late.

## What the samples showed

| State | Evidence |
|---|---|
| Root member | 46 had a seat in the first two epochs. The rule for overloaded members needs eight slow votes and a measured capacity. A member that lags casts no vote, and that rule took a gap of 1 s for a stall. |
| Follower | It alternated between pushes and batches, and so got both: about 90 and 130 kB/s of a chain of 105 kB/s. It used 26 ms/s, and was up to 26 blocks behind. |
| Far behind | Shard fragments took 500 of its 625 kB/s. It did not know the leader that it would have asked to stop, and it answered no probe, so no leader omitted it. |

## Budget

In ms of CPU time a second, without AVX-512, on Zen 5. The first column is measured, from profiles with 1,240 ms of samples. The second is extrapolated from it and
from the profiles of eight weak machines among the 1,000.

| Work | 3 shards, a root of 40 | 40 shards, a root of 400 |
|---|---|---|
| Root certificates: 1.3 batches and 0.5 archive segments a second | 2.8 | 3.5 |
| Applying, decoding and storing root blocks | 1.9 | 8 |
| Archive copies at 120 kB/s | 1.5 | 1.5 |
| Sockets, timers and the scheduler | 2.3 | 4 |
| The rest: garbage collection, checkpoints, handshakes, metrics | 2-3 | 4 |
| Total | 11-13 | 21 |

Pushes would add two certificates and about 40 wake-ups a second. Votes do not fit at all. Slower cores leave less slack, because the limit is in seconds.

## The rule

A validator times each import up to its loop's next pass. It is *slow* after three in a row in which a certificate and up to three blocks took half a round. A root member
also is if three finalizations lacked its vote, and each left its loop a round behind. A slow validator:

- polls one peer every three rounds and takes no pushes. It changes a peer whose newest block is ten rounds old;
- casts no root votes, and asks the next root leaders to omit it;
- is light in its shard, unless the shard or the epoch needs it, and answers a shard leader's heartbeat with a pause while its root state is old;
- spends a quarter of its time on archive copies, and none while it lags. So it holds only part of a shard that carries over about 700 transfers/s.

It takes part again once imports are fast, or once a peer has nothing new after ten rounds. A quorum that needs slow members thus stalls for about 3 s, and 1 s more for each dead
peer that they poll. It then runs at their pace. A block whose certificate has a member's own vote is no sample, so that member stays. A member that stops voting forgets its
root timeout, which has measured its own lag ([scale4-1](../bugs/bug-scale4-1-root-needs-weak-members.md)).

The rule applies only while the committed capacity is weak or unmeasured. A saturated `home` machine can measure as slow too, and those are 30% of the root.
A cheater gains nothing: the state is local, and it could already withhold its votes. Two false sources in a row can end an honest machine's batches, until its next three samples.
Readiness still needs a root block from the last 5 s.

## Results

40 `mixed` validators, all with root seats, in 3 committees; `wan`, 4,500/s, 20 s epochs, 1 million accounts, AVX-512 off. The four weak machines were sampled every 8 s. One run each.

| Build | Limit, ms/s | Ready samples | CPU, ms/s |
|---|---|---|---|
| Before | 30 | 12 of 40; the others got no answer in 6 s | 19-34 |
| Batches, and pauses for heartbeats | 30 | 39 of 40 | 11-21 under load |
| The same | 13 | 2 of 32 | All of it |
| Each segment verified once and not twice, and a quarter of the time for copies and not half | 13 | 16 of 28 | Nearly all |
| The same | 30 | 39 of 40 | 8-17 after the first sample |

The first sample of a run is the only miss at 30 ms/s. The pause for heartbeats has only a seeded test, and was not measured alone.
`weak-validator-never-ready.py` passed three times (23-39 s), but so did the build before this change (18 s).

## What failed

- **Timing only sync responses.** Consensus and pushes overtake them, so a saturated member took 20-30 s to get three samples.
- **A timer of 0 as the end of a sample.** It can fire in the same pass, before an emulated CPU has paid for the work. Samples of 3 ms then ended the batches.
- **One threshold.** A slow machine drops its other work, and then looks fast. It alternated every few seconds, and each time started a download.
- **Ending the batches after timeouts.** A machine that repays seconds of CPU time times out by itself. Only an empty answer is evidence of a stall.
- **Pausing the archive only on a lag.** The root chain then kept up, but the API got no CPU time.
- **One lookup in place of two for each credit claim.** `BenchmarkApplyClaims` showed no gain (0.63-0.70 ms against 0.59-0.86 ms), so it was dropped.

## Open

- A committee with fewer than five relays, and a root with small blocks, send whole proposals to every member, paused or not.
- A machine whose limit falls after its capacity was measured is not slow until that capacity has fallen too.
- A slow member of the next root still takes part in the beacon's key generation, whose cost is not in the budget.

## When a validator becomes light, and tries again

| Cause | It tries again |
|---|---|
| Its capacity is below 128 kB/s and a third of its committee's median | When a leader's latest measurement is above either; or below 100 transfers/s, if the state takes under an epoch at that capacity |
| Its capacity is below 128 kB/s or unmeasured, and a few root blocks take it half a round. It then also casts no root votes, and fetches root blocks every 750 ms, so its reads are about 2 s old. | When root blocks take half that time (a quarter with a measured capacity), or the root stalls for 2.5 s |
| Its capacity is below 128 kB/s, and a download takes over an epoch | When its capacity, or a leader's latest measurement, has risen |
| Under load, two downloads did not lead to the head, or one outlasts its seat | At three quarters of that rate, or after a short epoch, doubling up to 64 |

It also tries whenever its shard is stalled, or its next committee lacks a quorum.
