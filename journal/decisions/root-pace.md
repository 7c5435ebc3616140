# The root's cost and pace on ordinary CPUs

## Problem

On 1,000 processes without AVX-512, eb550a5 settled in 2.45 s with its default rounds of 500 ms, and collapsed with 333 ms. The goal is 1.2 s.
A payment waits for two shard blocks and a root block, so long rounds cost 750 ms, and short ones cost CPU time that `home` machines lack.

Measured figures are from one shared AMD EPYC machine with AVX-512 off. Simulated ones are from `simulate-scale` with `mixed` hardware. A trial build
preset the capacities, which saves a minute of warm-up, and scaled the CPU costs. Each figure is one run.

## Where a round goes

48 real processes, 40 shards, a root of 24, 500 ms rounds and 2,000 transfers/s. Figures are the median CPU time of the root loop, in ms per round (measured).

| Build | Member that checks | Slowest third | Follower | Leader |
|---|---|---|---|---|
| b671b9f | 22.6 | The same | 1.6 | 28 |
| eb550a5 | 23.3, 24.1 | The same | 1.6, 1.9 | 25, 30 |
| Now, with two headers of each shard instead of one | 19.5, 21.6 | **6.3, 6.7** | 2.4, 2.9 | 27 |
| eb550a5 with AVX-512 | 9.1 | The same | 1.9 | 11 |
| Now, with AVX-512 | 9.6 | 6.3 | 2.6 | 13 |

The goal of a third at a `home` member is met without AVX-512 (28%), and missed with it (69%): the rest is signing, root certificates and applying the block.
In so small a root most members also monitor and collect. The second figures, and those with AVX-512, shared their cores with 28 idle validators. **Format 3 did not regress here.** Shard certificates were 17.7 of a member's 22 ms. Decoding, hashing and applying the block took 0.7 ms.

This benchmark has a root of 400, and no system calls. `GODEBUG=cpu.avx512f=off` turns AVX-512 off.

    go test ./internal/service/rootnode -run '^$' -bench Round -benchtime 1x

| ms per round (measured) | Slowest third | Member that checks | Collector | Leader | Follower |
|---|---|---|---|---|---|
| AVX-512 off | 5.3 | 16.6 | 25 | 43; now 31 | 2.9 |
| On | 3.6 | 6.1 | 9.0 | 15 | 2.8 |

**Roofline.** A member that checks nothing still signs twice (0.45 ms), checks two root certificates (2.0 ms) and applies the block (0.7 ms): 3.2 ms.
Each certificate needs a Miller loop and a hash to the curve, 0.26 ms. Finality takes six one-way delays, about 300 ms under `wan`.

## Who checks the certificates

| Option | Checkers of 400 | `home` checks | Verdict |
|---|---|---|---|
| All, after their vote (before) | 400 | 40 | |
| **The slowest third is exempt** | 267 | 0 | Kept |
| Check votes from as many seats as a fork needs | About 180 | 0, or 40 under attack | Not built: a third vote and certificate, and a fallback that cheaters can force |
| Four random groups, each with a quarter of the shards | 100 | 10 | Not built: adds a risk of forgery, and needs a fallback for a group without its quorum |
| Two such groups, and the slowest exempt | 133 | 0 | Not built: a silent fifth with false capacities forces the fallback in half of the epochs (computed) |
| Each member checks a secret sample | | | Unsound without synchrony: the leader collects the votes of those who missed the forgery |

A quorum may lack 133 of 400 seats. If that many never check, each notarization still has 134 signers that did, which is what a fork needs. So the
bound is that of check votes, without a message. Before, a forged header needed two thirds of the root, and now it needs the third that could already fork.

The check had to move before the vote. Otherwise an exempt member would vote to finalize a forged block, could then not nullify its view, and the
root would deadlock. That delays a `desktop` vote by about 20 ms. A pipelined block is checked while its parent's notarization travels.

The groups would save about 9 of 192 cores (computed), and are the next lever if CPU time remains the limit.

## Each change

| Change | Effect |
|---|---|
| Certificates are checked as one sum, without coefficients | 40 take 10.4 ms instead of 12.9, and 2.8 instead of 3.2 with AVX-512 (measured) |
| Headers as differences | A loaded header takes about 375 bytes at any age of the network. Its positions grew to 320 bytes; now a changed one takes about one, and others none. |
| A third collector, the fastest of the monitors | With two such collectors, finality took 389 ms instead of 471 (simulated; the runs also differed in load, and in a reshuffle). One gives the same 386 ms. |
| Followers get shares at the notarization, then the first proof | Final at a follower after 405 ms instead of 455 (simulated) |
| A leader verifies headers only when it builds | 40 checks a round instead of 80, and none at the next leader, for 9 ms of latency (simulated).  |
| Root fragments of half the size | 17 ms sooner at 8,000 transfers/s. At 40 x 100 and 60,000/s, finality took 459 ms instead of 520, together with the distant collectors (simulated). |

## The default round

1,000 validators, 12,000 transfers/s, after the first two levers (simulated):

| Round / shard block, ms | p50, s | Worst p99, s | Mean CPU of `desktop` / `home`, cores |
|---|---|---|---|
| 250 / 250, without the differences | 1.27 | 1.68 | 0.077 / 0.035 |
| **250 / 125** | 1.11 | 1.49 | 0.090 / 0.048 |
| 167 / 167 | 1.06 | 1.44 | 0.103 / 0.051 |

Both of the last two wait 250 ms on average. A second header implies its parent's certificate, so it costs no check. 250 / 125 was already the default
of small networks, and was tried for all. Rounds of 167 ms gain 54 ms for 12% more CPU time, and leave a pipelined view no slack. Timeouts therefore still
scale with `--round`, and runs keep 16 views. Longer runs would also give a leader that stays inside the limits more time.

At 60,000 transfers/s, for about 10 s with one reshuffle (simulated):

| Shape | p50, s | Worst p99, s | Reshuffle |
|---|---|---|---|
| 40 x 25, root 400, before the smaller fragments | 1.14 | 1.54 | Invisible |
| 40 x 100, root 600, before the smaller fragments | 1.24 | 1.84 | Invisible |
| 40 x 100, root 600 | 1.15 | 1.57 | Invisible |
| The same with the final timeouts | **1.16** | **1.53** | Invisible |

## A root that cannot keep its pace

The first run of this default on 1,000 processes collapsed at 60,000/s, with 1.4 root blocks a second. A third of its hosts had 20-55% steal time.
The simulator reproduced that with three or four times its CPU costs: ten runs in a row were lost.

| Cause | Change |
|---|---|
| After a lost run, the next leader and all 15 monitors verified the whole backlog of headers, and so were late too | A leader builds first, and verifies only the certificates that remain. A monitor verifies one per shard. |
| Collectors were the next leaders. They fell 2 s behind, and missed their own runs and the nullify votes of earlier ones. | The most distant monitors collect. |
| Backups resubmitted every header that a slow root had deferred: 2.7 times the messages | A full block does not count against a shard's leader. |
| A member without the previous notarization dropped a pipelined proposal, and got it with the retry 1 s later | The proposal repeats that notarization. |
| The timeout followed only first views, and grew after 7 failed runs | It is three times a run's slowest view, and also grows after 3 failed runs. Twice that view still lost runs on the real hosts. |
| Finality that lagged by a second ended a run | It now slows the run, which ends only after 750 ms without any final block. |
| Monitors excused a backlog only in a full block. A leader drops abandoned branches after its limit, so no block was full, and real runs ended at their first block. | Each shard has a quota of headers in a block. |
| Most members of a new root had been followers, and began each epoch with the least timeout | Followers sample the intervals between final blocks. |
| A leader that was late after a lost run was then reported for the headers that had aged meanwhile | Monitors do not judge the first block after a lost run. |
| A member that was behind verified old certificates once per sender, for minutes | It verifies none that it would drop. |

| 400 validators, 40 shards (simulated) | Root blocks/s | Worst p99 |
|---|---|---|
| CPU costs x 3, before | 2.5, then none | Unsettled |
| The same, after the first three changes | 3.1 | 4.2 s |
| CPU costs x 4, after the first three changes | 2.0 | Unsettled |
| The same, with the quota | 3.2, with 7 lost runs in 24 s | Unsettled; the cause was not isolated |
| CPU costs x 3 and a third stalling, with the quota | 3.7, with 3 lost runs | 6.4 s |
| CPU costs x 2 and `--fault stall:33%@0s`, after the first six | 4.0, no lost run | 2.9 s |

The simulator found the first five causes, and the logs of real runs the others. Real runs still collapsed at 60,000/s before the followers' samples and the factor of three:
the last had 1.24 root blocks a second and a p50 of 6.7 s, on hosts that were 80-90% busy. With all changes there was no collapse, but 2.0 root blocks a second and a mean of about 4 s.
Only omission reports still ended runs; their cause is not isolated. A view took about 480 ms on those hosts, which added 25 ms to each round trip.
With rounds of 500 ms they gave a p50 of 2.29 s and a worst p99 of 7.4 s, against 2.88 and 11.2 s for eb550a5. **So real processes miss 1.2 s by far**, and above 400 validators
the default is 500 ms again, now with two shard blocks per round. The simulated figures here need `--round 250ms`.

Tried first, and dropped:

- **A window of 5 runs** let three faulty leaders in a row raise the timeout without losing a view.
- **Withholding votes whenever four blocks are not final** stopped the root if nullify votes were lost too.
- **Moving the collectors alone** changed little. The backlog was the larger cause.

## Faulty root leaders

A longer timeout is also an attacker's allowance. Three consecutive faulty leaders can double it for a fourth: about 1% of the runs if 31% of the leaders cheat (computed).
These are the worst p99, in seconds, of 300 validators with 6 shards, a root of 200 and a cheating fifth, for 60 s (simulated). Without an attack it is 1.10.

| Attackers | Twice the slowest view | Three times |
|---|---|---|
| Delay headers (400 ms; 550 ms in the second column), blocks and certificates, then stop | 1.67 | 1.98 |
| Never propose, and withhold certificates | 2.22 | 2.54 |
| Propose late, censor headers and isolate their successors | 2.34 | 2.53 |

[The hops of a view](../experiments/root-hops.md) has what followed: check groups, and rounds of 250 ms at every size.

## Not done

- The probes are noisy on busy hosts: 7 of 15 sampled `home` members ranked above the slowest third there, and so checked certificates.
- Load reports still travel in every header, about 50 of its 375 bytes. `claims_hash` (32 bytes) could be derived too.
- The block and vote logs still compress each block against the earlier ones, for 0.25 ms. Differences have taken most of that gain.
- The monitors' doubling rule is unchanged. Without it, 8 cheaters among 15 monitors could keep a colluder's run.
