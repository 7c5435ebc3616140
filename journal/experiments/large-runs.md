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

[docs/performance.md](../../docs/performance.md) has these runs. Each shape used one network for all of its loads, and the first load started as soon as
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

Two of 10,000 simulator seeds [failed](../decisions/simulator.md) at 63b044f. All pass at 7a0df85 and at 78146f7.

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

**Answer: no.** All runs are measured, once each, on the same 24 machines of 8 AMD EPYC (Zen 4) virtual cores with AVX-512 switched off, and one more for the load:
`wide`, `mixed`, `wan`, `retail`, 30 s epochs. The machines were 50-95% busy, a third of them lost 20-60% of their time to other tenants, and under load they added a median
of 10-56 ms to a round trip. Each row but the second and the last has its own network. Every audit and replay passed.

| Commit | Round | Transfers/s | Seconds | p50, s | Worst committee's p99, s | Expired | Root blocks/s | What the run showed |
|---|---|---|---|---|---|---|---|---|
| a6ee8181 | 250 ms | 60,000 | 95 | 11.3 | 65 | 22% | 1.4 | Root runs failed in cascades. Members verified each overdue header. |
| a6ee8181 | 250 ms | 20,000 | 45 | 3.4 | 12.2 | 0 | 4.0 | The validators' stages summed to 1.3 s. The client's new window took root delay for overload. |
| **eb550a5** | 500 ms | 60,000 | 60 | **2.88** | **11.2** | 0 | 1.8 | One reshuffle |
| 8a7df96d | 400 ms | 60,000 | 60 | 12.4 | 63 | 14% | 1.8 | The same client fault |
| The root's adaptive timeout, before 4a9015eb | 250 ms | 60,000 | 45 | 5.7 | 44 | 4% | | Monitors reported honest leaders for omissions. |
| e6a40119 | 250 ms | 30,000 | 45 | 3.5 | 23 | 0 | 1.8 | |
| 7be5cced | 250 ms | 60,000 | 60 | 6.7 | 46 | 9% | 1.2 | A slow root's blocks grew to 160 headers, which slowed it further. |
| 7be5cced | 500 ms | 60,000 | 60 | 2.29 | 7.4 | 0 | 1.9 | Two reshuffles |
| 197d3176 | 250 ms | 60,000 | 50 | 4.6 | 27 | 39 transfers | 2.0 | Only omission reports still ended runs. |
| 19f04522 | 250 ms | 60,000 | 50 | 5.4 | 43 | 0.3% | | Shards that follow the root's pace did not help here. |
| **511243f9**, the default | 500 ms | 60,000 | 110 | **2.88** | **10.9** | 0 | 2.0 | Three reshuffles |
| The same; 100 validators killed after 19 s | 500 ms | 60,000 | 50 | 2.52 | 10.1 | 0 | | Windows of 3.7, 4.1, 5.6, 8.6 and 7.1 s. The root leader was not a target. |

So the default is no better than eb550a5 within what single runs can show, and a validator still takes 0.115-0.124 cores against 0.121. The savings per transfer went into
twice as many shard blocks and into backup collectors. The mean stages of a block at 511243f9 were 0.05 s to build, 0.35 s to its certificate, 0.39 s to a root proposal
and 0.84 s to finality. The simulator has about 0.4 s for the last.

**Wrong guess.** The calibrated simulator and one machine both supported rounds of 250 ms at every size. Neither has hosts that are contended by 42 processes, a tunnel and other tenants.

**A power loss** of all machines at 197d3176, with two staying down and no load yet, halted the root for 37 s after the restart began. The processes had started within 3 s.
Members were confirmed after 35 s, which matches the 30 s wait for a connected but silent validator (K30). `weak` machines are the suspects: their loops paused for over 10 s in all runs.

Leads, in the order of their likely gain:

1. At 511243f9, settlements in all shards stopped together for 1-3 s about ten times in 110 s, mostly between reshuffles. No root run was lost, and the network logged no stall of the root.
   The load generator's machine and the client's polling of heads are the first suspects. These pauses set the p99.
2. Root finality takes twice its simulated time. No run has timed its hops: dissemination, checks, votes and certificates.
3. Capacity probes are noisy on such hosts. `home` machines became checkers and relays, and a few `desktop` and `rack` machines became light validators.
4. At most 20 of the 100 `weak` machines were ready. They lose the root chain, and thousands of handshakes with them time out.
5. In the starts before 0ea0d090, four or five `home` machines stayed behind for minutes, so that `cluster up` failed or hung. Later runs did not wait for every validator.

## Where the time goes on 1,000 processes

**Question for many machines.** The progress lines of the run at 511243f9 show that the load generator itself sent up to 3.3 s late, while its transfers in flight did not drain.
On one machine the same generator, with 30 million accounts at 60,000/s, never lagged, and its garbage collections paused it for under 1 ms. One machine also cannot hold a throttled root of 400
beside 40 loaded committees of 25. So: does the generator's process or its whole machine pause, how much of the p99 is that, and which hops make root finality twice its simulated time?
The second question needs all 1,000 processes, which need 192 cores.

**Answer.** Measured once each at 850d7266, with debug logs, on 24 machines of 8 AMD EPYC (Zen 3) virtual cores, which have no AVX-512. Only one or two lost over 15% of their time to other tenants.

| Round | Transfers/s | Seconds | p50, s | Worst committee's p99, s | Root blocks/s | Send lag p99, s |
|---|---|---|---|---|---|---|
| 250 ms | 60,000 | 50 | 2.88 | 9.8 | 2.2 | 0.13 |
| 500 ms | 60,000 | 60 | 2.24 | 8.1 | 1.7 | 0.14 |
| The same network, later | 60,000 | 45 | 2.09 | 4.5 | | 0.004 |

- **The generator** lagged by 180-300 ms during each of its garbage collections, every 13 s. That period matches the earlier pauses, which a contended machine probably stretched. It is not the cause of the p99 here.
  `bench` now reports its send lag, and later runs give it `GOGC=400`.
- **The hosts are saturated in bursts.** They were 70-90% busy: 5 cores of validators, and over one of network tunnels. All validators of a host get the root block, and their aligned shard blocks, at the same instant,
  so run queues were 30-80 long. A check of 12 ms took 62-73 ms. CPU time is therefore latency here, with a factor of about five.
- **A root view** at 250 ms, in ms after the build began (medians; two thirds of the members where that applies): proposed 132, first fragment 289, assembled 364, voted 471, certified 571, notarized 654, final 905, final at a follower 946.
  No single hop is the gap to the simulator. Each takes 30-70 ms longer.
- **Omission reports** ended six runs of honest root leaders in 50 s, and single shards stalled for 5-9 s. These set the p99.
- **`weak` machines** took their own slowness for a pause, and polled all peers. The answers were 2.2% of the network's CPU time.
- A lower priority for the validators (the third row) changed neither the idle time nor the median. The kernel's automatic scheduling groups were on, so it probably had no effect.

On one machine (4 x 25, `mixed`, `wan`, 12,000/s, AVX-512 off, three alternating runs), eb550a5 had a p50 of 1,165, 1,087 and 1,093 ms, a worst p99 of 3,849, 1,723 and 2,209 ms, and 61.0, 55.8 and 57.2 µs
of CPU time per transfer and member. 3fb24e1b had 1,025, 1,042 and 1,074 ms; 1,378, 1,418 and 1,410 ms; and 50.9, 51.5 and 54.4 µs.

## Check groups, signature hints and restarts at scale

**Question for many machines.** Since 850d7266, root members check a quarter of the certificates, members need no square roots, the root leader gets no votes, and two causes of false refusals are gone.
Each was measured alone on one machine or simulated, and both have mispredicted the contended hosts before. Do 1,000 processes now keep rounds of 250 ms at 60,000/s, and what sets the p99 then?
Do payments resume within 10 s after a power loss under load, and do `weak` machines stay with the root? Each depends on a root of 400 among 1,000 throttled processes.

**Answer: the root keeps its pace, and single committees set the p99.** Measured once each at d0c91f20 with defaults and debug logs, on one network, on 24 machines of 8 AMD EPYC (Zen 5) virtual cores with AVX-512 off.
These machines differ from the last ones, and eb550a5 did not run on them. Five lost 12-21% of their time to other tenants.

| Run at 60,000/s | Seconds | p50, s | p99, s | Worst committee's p99, s | Expired |
|---|---|---|---|---|---|
| No fault | 70 | 1.57 | 2.74 | 6.1 | 0 |
| 10% killed, host by host over about 30 s | 60 | 1.54 | 2.58 | 6.2 | 0 |
| No fault, while those rejoined | 70 | 1.56 | 3.14 | 4.3 | 0 |
| Power loss for 7 s; 2 machines stay down | 60 | 1.99 | 27 | 40 | 8,742 |

- The root made 3.3 blocks a second, and no run ended by an omission report. A view was proposed after 80 ms, assembled after 285, notarized after 512 and final after 696.
- A validator still took 0.11 cores, since rounds and shard blocks are twice as frequent. It received 880 kB/s instead of 670.
- After the power loss, the median payment of the backlog settled 13.5 s after the restart, and those of four shards after 23-39 s. The processes were killed, but their page caches survived.
- 26 of the 100 `weak` machines were ready. `cluster up` no longer hung.
- The third run was meant to have the power loss, which a mistake in the script delayed until its end.

## Lagging leaders and the block interval

**Question for many machines.** The worst committees of the last run had leaders on contended hosts, which kept their terms while they lagged. The rule for late service is now stricter.
Does that shorten the p99 on real hosts, or does it cause false takeovers? By the profile, one shard block per round instead of two saves 12% of the CPU time and 17% of the bytes, and adds 60 ms of waiting
to each block. Which is faster on busy hosts? The simulator has neither their bursts nor their tunnels. The power loss is repeated with the shorter restart.

**Answer: one block per round is faster.** Measured once each at c2a278e4, on the same 24 machines of 8 AMD EPYC (Zen 3) virtual cores, at 60,000/s with the same workload seed in the first two rows.

| Shard blocks per round | Fault | Seconds | p50, s | p99, s | Worst committee's p99, s | Root blocks/s | Cores per validator | Expired |
|---|---|---|---|---|---|---|---|---|
| Two | None | 70 | 2.15 | 4.18 | 6.4 | 2.3 | 0.112 | 0 |
| **One** | None | 70 | 1.77 | 3.55 | 10.0 | 3.1 | 0.106 | 0 |
| One | 10% killed at once; the root leader was no target | 55 | 1.62 | 2.64 | 3.3 | | | 0 |
| One | Power loss for 7 s; 2 machines stay down | 50 | 5.5 | 40 | 45 | | | 112,873 |

- The CPU time fell by only 6%, but a root block of 40 headers instead of 80 kept the root near its pace. A header waited 300 ms for its proposal instead of 520, and finality took 740 ms instead of 860.
  So a network that can have over 20 shards now makes one block per round. Smaller ones keep two, since their root is not the limit. No size in between was measured.
- The 10.0 s are the hottest payer's committee alone, which stayed 4-14 s behind for 25 s.
- The stricter rule caused 10 takeovers in the first run's 70 s. No run on these machines has the earlier rule.
- After the power loss, the backlog began to settle 14-15 s after the restart. The client of that commit took a stall's backlog for an overload, which is the likely cause of the expiries.

## Against eb550a5 on the same machines

**Question for many machines.** The last three answers came from three sets of machines, and none ran eb550a5. How large is the gain on the same ones? Do the later changes hold at this size:
the client's drain of a backlog after a power loss, the hottest payer's committee, and `weak` machines that follow the root in batches?

**Answer: faster, but the comparison is spoiled.** Measured once each on the same 24 machines of 8 AMD EPYC (Zen 4) virtual cores with AVX-512 off, at 60,000/s. Ten lost 15-52% of their time to other tenants,
and the load generator's machine 35%.

| Commit | Fault | Seconds | p50, s | p99, s | Worst committee's p99, s | Generator's lag, s | CPU per transfer and member, µs | Expired |
|---|---|---|---|---|---|---|---|---|
| eb550a5 | None | 70 | 2.62 | 9.1 | 17.5 | At least 2.7 | 76 | 0 |
| ca07caef | None | 70 | 2.02 | 8.2 | 10.9 | 5.3 at p99 | 69 | 0 |
| ca07caef | 10% killed at once; the root leader was no target | 60 | 1.75 | 3.5 | 4.2 | 1.4 at p99 | 69 | 0 |
| ca07caef | Power loss for 7 s; 2 machines stay down | 50 | 5.5 | 31 | 41 | 0.2 at p99 | | 19,635 |

- **`GOGC=400` was a mistake.** The generator's heap grew to 12 GB, and its lag coincides with system time of 30% before its first collection, which suggests first touches of that memory on a contended host.
  Both builds had that setting, and both worst windows follow the lag. Outside them, the 10 s windows had a p50 of 1.7-2.1 s against 2.2-3.1 s. Use the default `GOGC`, and reject a run whose send lag is high.
- After the power loss, the median payment of the backlog settled 11-12 s after the restart. All but 152 of the expiries were in the hottest payer's committee. The goal of 10 s is missed at this load.
- 77 of the 100 `weak` machines were ready at the end of the fault-free run, and only 266 of the 300 `home` machines answered as ready.
- 87 `home` and 14 `desktop` machines also followed the root in batches for a while, nearly all in the first minute, before capacities were measured. They cast no root votes meanwhile.

**On one quiet machine** of 32 cores with AVX-512 off: 4 x 25, `mixed`, `wan`, `retail` at 12,000/s for 45 s with one reshuffle. The builds ran alternately, with the same three seeds, and nothing expired (measured).

| Commit | p50, ms | Worst committee's p99, ms | CPU per transfer and member, µs |
|---|---|---|---|
| eb550a5 | 1,019, 1,009, 1,029 | 1,695, 1,508, 3,948 | 53.6, 49.7, 49.2 |
| 56e7738c | 970, 978, 984 | 1,217, 1,319, 1,278 | 39.0, 39.1, 36.9 |

At 56e7738c, 3,999 of 4,000 new simulator seeds passed. Seed 502553 broke no invariant, but missed the 60 s limit of recovery after every validator had stopped beside two adversaries.

## The time breakdown and the limits

**Question for many machines.** At 60,000/s on 1,000 processes, which phase and which machines take a payment's time, and how far is that from the hardware's limit?
What breaks first at twice and three times that load, with `uniform` traffic, and in committees of 100? One machine holds 200 validators, so it has neither the root of 400 nor the 40 loaded committees.

**Answer:** [time-breakdown.md](time-breakdown.md). The machines mostly wait, and the hottest payer's committee gives way first.

## The large scenarios of format 4

**Question for many machines.** 39 scenario files need 100 to 1,000 validators, and most have never run at their size on format 4. Do they keep P1-P5, and which limits do they miss?
One machine holds none of the 25 largest, and the other 14 would occupy it for two hours. Each group of machines is released when its files have run.

**Answer:** [scenarios-of-format-4.md](scenarios-of-format-4.md#several-machines). None violated a promise.

## The release against eb550a5

**Question for many machines.** How does the last speed change compare with eb550a5 at 60,000/s, in three alternating runs on the same machines, and with a tenth and the root leader killed or two machines cut off?
Does a history check pass through kills, a partition and a real power loss? Did the new admission rules shorten the wait for a block at 120,000/s and in committees of 100? All need 1,000 processes on 192 cores.

**Answer: the median is 27% lower, and the worst committee still misses 3 s in two runs of three.** Measured on 24 machines of 8 AMD EPYC (Zen 3) virtual cores, which have no AVX-512, and one more for the load:
`wide`, `mixed`, `wan`, `retail` at 60,000/s, default settings. Each fault-free run had a new network and 95 s. Each kill followed on that network, about 15 s into a load of 55 s, and took 99 random validators and the root leader.
Rows are in the order in which they ran. Nothing expired.

| Commit | Seeds | Fault | p50, s | p99, s | Worst committee's p99, s | Worst 10 s window, s | Reshuffles | CPU, µs | Note |
|---|---|---|---|---|---|---|---|---|---|
| eb550a5 | 1 | | 2.27 | 3.13 | 4.26 | 4.05 | 3 | 81 | |
| eb550a5 | 1 | Kill | 2.41 | 5.02 | 6.94 | 6.06 | 1 | 83 | |
| 0b970dea | 1 | | 1.65 | 2.40 | 2.54 | 2.56 | 3 | 71 | |
| 0b970dea | 1 | Kill | 1.61 | 2.33 | 4.32 | 3.34 | 2 | 73 | |
| eb550a5 | 2 | | 2.28 | 3.71 | 6.79 | 5.75 | 2 | 80 | |
| 0b970dea | 2 | | 1.67 | 2.47 | 4.02 | 3.62 | 3 | 71 | |
| 0b970dea | 2 | Kill | 1.60 | 2.46 | 2.69 | 2.82 | 1 | 70 | |
| eb550a5 | 3 | | 2.25 | 4.11 | 4.40 | 4.79 | 3 | 79 | No final audit: the fixed schedule started the next network during it. |
| 0b970dea | 3 | 10% already down | 1.70 | 2.74 | 3.51 | 3.15 | 2 | 75 | That audit's timeout delayed the load until after the kill. |
| 0b970dea | 3 | The same | 1.80 | 2.84 | 3.87 | 3.35 | 2 | 77 | |
| 0b970dea | 3 | | 1.68 | 2.85 | 3.53 | 3.32 | 3 | 71 | The repetition of the two rows above |
| 0b970dea | 3 | Kill | 1.68 | 7.34 | 7.78 | 7.96 | 1 | 71 | The generator sent 2.6 s late at p99. It started 36 s late, so the kill fell near the start of its load, and no log shows that it hit the root leader. |

The generator's lag was under 5 ms in the other runs of 0b970dea; eb550a5 does not report it. No reshuffle was invisible. A first attempt was abandoned before its first result, because one machine was too slow to derive its accounts; it was replaced.

Single runs of 0b970dea on other Zen 3 machines:

| Shape, load | Cores | p50, s | Worst committee's p99, s | Expired | Note |
|---|---|---|---|---|---|
| `wide`, 60,000/s, two machines cut off for 35 s | 192 | 1.56 | 3.04 | 0 | The worst window had 2.75 s. With the trace. |
| `wide`, 120,000/s | 192 | 2.9 | 58 | Not counted | [Sampled, without an audit](time-breakdown.md#at-0b970dea-after-those-changes) |
| `deep`, 60,000/s | 320 | 2.37 | 38.7 | 60,899 | Two committees fell behind, and the median one had 4.5 s. `home` machines used 90% of their quota, and the hosts were 17-36% idle. |

240,000/s with AVX-512 was not run, since 120,000/s already fails in one committee.

**History checks.** `salvora-lab check` followed `bench` on `wide` at 10,000/s for 170 s, with a fee, an account price, 64 spend chains, 16 hold chains, 4 order chains and 200 reads a second.
A tenth of the validators were killed and restarted, and the network was split in half for 12 s. Then every machine was cut off and lost power with its unsynced writes, which took 36-38 s in all. Two stayed down.

| Commit | Transfers | Reads | Hold transfers | Order outcomes | Violations | Expired in the outages | Note |
|---|---|---|---|---|---|---|---|
| 0b970dea | 1,703,178 | 27,122 | 576 | 133 | 0 | 86,188 | `bench` failed: one repeated order [stayed `unknown`](../bugs/bug-order-scan-through-one-node.md) for 105 s. |
| 346608c7 | 1,703,404 | 26,531 | 530 | 143 | 0 | 104,692 | Every order had its outcome. |

In both, the backlog began to fall 15-25 s after the restart. The goal is 10 s.

## Internet conditions on format 4

**Question for many machines.** Does `wide` hold 60,000/s within 3 s over real TCP with CUBIC, an MTU of 1,500, round trips of 105 ms and 0.5% loss? The test machine's kernel has neither `netem` nor CUBIC, and no run of format 4 had real loss.

**Answer: no, and neither does eb550a5.** Measured on 64 machines of 4 AMD EPYC (Zen 4) virtual cores with AVX-512 off, for 95 s each with two reshuffles. The hosts were 9-54% idle, and lost up to 57% of their time to other tenants; about a third lost 18% or more.
Every audit passed. The two runs of 346608c7 shared a network. We gave the third run's time to eb550a5, to learn whether this is a regression.

| Commit | Seed | p50, s | Median committee's p99, s | Worst, s | Second worst, s | Expired |
|---|---|---|---|---|---|---|
| 346608c7 | 81 | 3.14 | 8.6 | 46.8 | 32.0 | 207,551 |
| 346608c7 | 82 | 2.63 | 6.7 | 45.0 | 14.6 | 113,122 |
| eb550a5 | 81 | 3.01 | 7.3 | 49.4 | 17.0 | 154,069 |

The worst committee was the hottest payer's in all three. Format 2 had 5.4 and 2.5 s on other machines, whose instruction set was not recorded. CUBIC carries about 1.22 x MSS / (RTT x sqrt(loss)) = 1.9 Mbit/s on one such connection (computed),
and that committee's blocks need about 6.5 Mbit/s, so its relays' connections are the first suspect. No run had BBR, a trace, or these hosts without loss.
