# The second design on 1,000 processes

Simulation predicted a worst p99 of about 2 s for `wide` at 60,000/s. The first real run had 7.9 s, which was worse than v0.1.0.
All runs use `retail`, `mixed`, `wan` and 24 virtual machines of 8 cores. Each row is one run on a new network, and the machines differ
between rows, so only large differences mean anything.

| Build | Round | p50 | Median committee's p99 | Worst | Cores per validator |
|---|---|---|---|---|---|
| v0.1.0 | 250 ms | 2.07 s | | 39 s; windows of 2.5-3.3 s after the first 30 s | |
| d857717 | 250 ms | 2.12 s | 3.8 s | 7.9 s | 0.116 |
| d91f331 | 250 ms | 2.53 s | 6.2 s | 16.7 s | 0.112 |
| 38c4310, with the peak heap kept | 250 ms | 2.12 s | 4.2 s | 9.3 s | 0.112 |
| With [divided collectors and the priority gate](root-overload.md) | 250 ms | 1.81 s | 3.8 s | 11.7 s | 0.108 |
| A trial that gave every root loop half of its emulated CPU | 250 ms | 1.66 s | 3.4 s | 6.1 s | 0.109 |
| The same | 350 ms | 1.63 s | 2.3 s | 14.5 s, in the first window, under a `home` leader | 0.096 |
| ea8c554, with less work for the root leader | 250 ms | 1.57 s | 2.7 s | 18.7 s | 0.109 |
| The same | 333 ms | 1.55 s | 2.1 s | 2.8 s | 0.096 |

Timing logs showed the cause. A notarization took 202 ms without load and 404 ms with it, so views hit the 500 ms timeout, and each
lost run made the next block larger. The machines were 55-90% busy. A first guess, too many peer messages, rested on 50,000 TCP
segments a second per machine; most of those seemed to belong to the machines' tunnels.

**A longer round costs no median latency.** At 350 ms, notarization fell from 352 to 282 ms and no view was nullified. The published
runs therefore use 333 ms. The default above 400 validators stays 500 ms: a root member without AVX-512 needs about 0.11 cores
for certificates alone at 250 ms, and no run had such members.

The product's emulation gives the root loop half of the CPU only while the real priority gate is closed.

## Attack

`cheating-fifth` ran twice with 250 ms rounds, on different machines, and once for 130 s with 333 ms rounds.

| Build | Worst p99 | Expired | Attackers' terms | `home` candidates, of 242 | Mean trust of attackers | Lowest honest trust |
|---|---|---|---|---|---|---|
| 38c4310 | 12.3 s | 0 | 21% | 3 | 9,937 | 9,242 |
| bfbdcc1 | 40.0 s | 16,809 | 16% | 127 | 9,957 | 9,107 |
| 7c22e61, 333 ms | 39.3 s | 19,059 | 22% | 26 | 9,928 | 8,571 |

In the second run, `home` machines led 29 terms and completed none. The filter passes a machine at half of the reference capacity, and honest
scores of `home` and `desktop` differ by a factor of only about 2.8. We did not isolate what closed that gap: lying leaders, busy
hosts, or a change between the builds. The third run was as slow with 26 such candidates, so they may not be the whole cause, and a
regression after 38c4310 is likely. 5969768 is the first suspect: simulated runs also became slower there. Honest validators of
every class lost trust in the third run, although none had a failed term.

## Promise check

`salvora-lab check` ran beside `bench --spend-chains 256 --read-rate 200` on `wide`, with a fee and an account price. Single machines lost
power, one was paused, the network split in half for 12 s, and then all 24 machines lost power for 8 s.

| Build | Transfers | Reads | Spends at `settled` | Violations | Expired |
|---|---|---|---|---|---|
| bfbdcc1 | 3,025,266 | 81,052 | 25,010 | 0 | 0 |
| 7c22e61 | 1,518,242 | 57,158 | 17,986 | 0 | 0 |
| 63b044f, 22 machines | 1,823,964 | 77,614 | 23,708 | 0 | 0 |

`combined-faults` passed at bfbdcc1, and its longest resume took 14.7 s. Of 10,000 simulator seeds, two crashed a root leader there; a77051e fixed that.
All 10,000 pass at 7c22e61.

## Invalid runs

A fixed schedule stopped the validators of one `sleeper-strike` before its checks, and started a second one, one `handover-kill-movers` and one
`handover-partition` before their client was ready. It may also have shortened the final wait of `slow-hot-committee`. The burst of one payer
started late, so the other payers' load covered only about its first 7 s.

## Payout

20,000 rows on 8 validators were killed at 20 random points, with a pause of 15 minutes after the tenth. All 20 payees got exactly their sums.

## Commit 63b044f

[docs/performance.md](../docs/performance.md) has these runs. Each shape used one network for all of its loads, and the first load started as soon as
`cluster up` returned. The machines differ from those of bfbdcc1, so this comparison is not a controlled one.

| Worst committee's p99, s | bfbdcc1 | 63b044f |
|---|---|---|
| `wide`, 60,000/s | 5.10, 2.11, 2.19 | 2.66, 2.01, 2.00 |
| With 10% killed; with two machines cut off | 3.40; 3.14 | **4.07; 3.98** |
| `wide`, 80,000/s | 4.97 | 4.09, 2.92, 2.64 |
| `wide`, 120,000/s | 17.5 in 45 s | **27, 42, 32** in 60 s |
| `deep`, 15,000/s | 2.21, 1.87, 6.87 | 1.63, 1.79, 1.58 |
| `deep`, 30,000/s | 37 on 24 machines, with expiries | 2.19 on 36 |
| `deep`, 60,000/s | 34, with expiries | 8.88, 3.88, 8.72 |
| `cheating-fifth` | 40 on 24 machines, with expiries | 8.01 on 32 |
| `wide` under internet conditions | 5.4, 25.7 (cee83f9) | 5.44, 2.52 (78146f7) |

- **The fault runs got worse.** They came last, on a network that had just been overloaded three times, and each had only two reshuffles. The cause is not isolated.
- **A fourth run at 120,000/s, of 110 s, has no report.** It was stopped by mistake while it drained. Up to 990,000 transfers were in flight, so it missed too.
- **Wrong guess.** At e5d78fc the saturated load generator looked like the limit at 120,000/s. Signing ahead brought the p50 from 5.2 to about 2.2 s, on other machines,
  and the hottest payer's committee still fell behind in all three runs. The second `deep` run at 60,000/s had two reshuffles, because epochs waited for movers.
- **Not repeated:** 3 x 100 under internet conditions (1.50, 1.65 and 1.50 s at 4,500/s, cee83f9), and one payer's burst on `wide` (3.50 s for the others, bfbdcc1).

Two of 10,000 simulator seeds [failed](simulator.md) at 63b044f. All pass at 7a0df85 and at 78146f7.

The soak passed at 63b044f on one machine. Other runs saturated that machine from its second to its seventh minute.

### Scenarios

Each ran once, on 6 to 8 machines unless it has 1,000 validators. The performance page lists the failures.

| Result | Scenarios |
|---|---|
| Passed | `kill-all-large-state` (4.7 s), `sustained-rate`, `hot-shard`, `shifting-hot-spot`, `slow-hot-committee-genesis`, and [17 small ones](final-single-machine.md#scenarios) |
| Failed on a saturated machine, then passed once on a machine of their own at 78146f7 | `slow-links`, `drain-backlog` |
| Failed on a saturated machine, and on three of its own at 78146f7 | `kill-all` |
| Not run on this commit | `colluders-*`, `combined-faults`, `handover-*` except `handover-large-state`, `hot-payer-neighbors`, `slow-population`, `sleeper-committee`, `sleeper-silence`, `stop-and-copy*`, `reshuffle-at-scale-wide` |

In the second `kill-all`, the kill fell at the start of an epoch. Members voted to end their terms 2 s after the restart, and one machine's new leaders began 4 s later.
That is the length of one root run, so the longer runs are the suspect.

## The third design on ordinary CPUs

**Question for many machines.** One machine of 32 cores is saturated by 200 validators in 40 committees at 60,000/s, so it cannot show a
root of 400 with real throttling beside 40 committees of 25. The simulator predicts a p50 of 1.0-1.1 s and a worst p99 of 1.4-1.5 s for the new root and
leader rules. Do 1,000 real processes on 192 ordinary cores agree, how do they compare with eb550a5 there, and which stage, role or fault is the next limit?
