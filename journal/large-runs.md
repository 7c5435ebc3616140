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

`combined-faults` passed at bfbdcc1, and its longest resume took 14.7 s. Of 10,000 simulator seeds, two crashed a root leader there; a77051e fixed that.
All 10,000 pass at 7c22e61.

## Invalid runs

A fixed schedule stopped the validators of one `sleeper-strike` before its checks, and started a second one, one `handover-kill-movers` and one
`handover-partition` before their client was ready. It may also have shortened the final wait of `slow-hot-committee`. The burst of one payer
started late, so the other payers' load covered only about its first 7 s.

## Payout

20,000 rows on 8 validators were killed at 20 random points, with a pause of 15 minutes after the tenth. All 20 payees got exactly their sums.
