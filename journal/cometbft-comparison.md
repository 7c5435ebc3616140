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
