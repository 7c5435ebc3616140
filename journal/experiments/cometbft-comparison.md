# One committee against CometBFT

## Problem

The aim is twice the best peer. Published CometBFT figures use its default limits, a database-backed state and one signature
check at a time, so they would flatter us. `benchmarks/cometbft` is a payments application on CometBFT v0.40.1 with the same
signature verifier, account trie and workload as a Salvora committee. Its package comment lists the work that it omits.

```sh
go build -C benchmarks/cometbft -tags pebbledb -o ../../bin/cometbft .
bin/cometbft --database pebbledb --validators 4 --rate 40000 --bundle 256
```

## Tuning

The send rate, packet size, gossip pauses, commit timeout, rechecks and transaction index are all set for throughput. Two choices remain:

- `--gossip-peers`. With 0, a transfer crosses the network once, in a block, but waits for its entry validator's turn to propose.
- `--bundle`. The entry validator joins the transfers of one request into one CometBFT transaction. Each keeps its own signature.
  CometBFT's mempool, hashes and events then cost almost nothing. The price is that a block proves only bundles.

## First measurement

Measured: one run of 8 s for each cell, on 16 cores of an AMD EPYC machine without AVX-512 IFMA, which also ran the load. `retail`,
750,000 accounts, no throttling or delay. Cells are the p99 in seconds, and bold ones miss 3 s. Salvora is 7f7894a.

| System | Validators | 20,000/s | 30,000/s | 40,000/s | 80,000/s | 160,000/s |
|---|---|---|---|---|---|---|
| CometBFT | 4 | 0.34 | | 0.49 | **3.5** | |
| With 2 gossip peers | 4 | 0.15 | | 0.33 | **5.6** | |
| With bundles of 256 | 4 | | | 0.36 | 0.59 | **3.9** |
| Salvora | 4 | 0.56 | 0.57 | Above its limit | | |
| CometBFT | 16 | **5.1** | | | | |
| With 2 gossip peers | 16 | 2.4 | | **14.8** | | |
| With bundles of 256 | 16 | | | **8.3** | | |
| Salvora | 16 | 0.49 | 0.62 | Above its limit | | |

With 4 validators the peer is ahead: `MaxTransferRate` caps a committee at 32,768/s, although its processes used only a quarter of the cores.
With 16, CometBFT's validators saturate the cores at 20,000/s, where ours use half of them.

## With the caps removed

Measured in the same way at 5278a097, for 12 s each, but on another machine of that kind.

| Validators | p99 in seconds, by transfers/s |
|---|---|
| 4 | 1.4 at 60,000; 1.1 at 80,000; **8.3** at 90,000; **11.5** at 120,000 |
| 16 | 0.6 at 30,000; 1.2 at 45,000; **13.4** at 60,000 |

At 80,000/s each validator used 1.3 cores, so a serial stage is the limit with 4; it was not isolated. The steps are too coarse to establish a factor of two,
and with bundles the peer is at least level at 4 validators. The final comparison needs finer steps, longer runs and alternation.

## The leader's serial stage

Measured three times each, alternately, for 7 s on 16 cores of another machine without AVX-512. The figure is the settled rate at a load above the capacity.

| Validators, load | 3fb24e1b | a73a9e67 |
|---|---|---|
| 4, 125,000/s | 53,300, 75,100, 83,800 | 66,500, 66,600, 69,000 |
| 16, 60,000/s | 31,600, 44,100, 43,100 | 45,700, 43,400, 48,200 |

With 16 the cores are the limit: 16 members at 15.5 us and the generator at 16 us allow 60,000/s. With 4 the leader built a block of 8,192 every 115 ms, beside 100,000 queued transfers.
In a profile of that state, a quarter of its serial time ranked the queue, because it looked up each payer again for each block, and a fifth computed signature hints.
The payer's index now stays with the transfer (7.8 instead of 16.5 ms in `BenchmarkTakeFromADeepBacklog`), and hints use all cores.
On a machine that lost much of its time to other tenants, only one pair of runs was undisturbed: 72,400 instead of 62,400/s at a load of 110,000/s, and 82,000-90,000 in each of the last four seconds.
CometBFT was not run again. Twice its rate needs the leader to build, encode and verify blocks in parallel stages.
