# History checks of version 5 on 1,000 processes

## Questions

One machine holds about 100 throttled validators, so it has neither a root with check groups nor 40 committees. These questions need 24 machines:

1. Does the history check pass on `wide` with a fee and an account price, through the kill of a tenth with the root leader, a quarter cut off for 70 s, and a power loss? What expires, and what is the worst committee's p99 in each phase?
2. Does it pass in `cheating-fifth` and `slow-service-fifth`? What are the worst p99 and the attackers' share of the terms?
3. At 60,000/s without a fault, what is the worst p99 around epoch switches, against d197c9fd on the same machines?

## Answers

1. **It passes**, on 8,006,450 transfers at 25,000/s. The kill cost nothing, but **it missed the root leader**. In the cut, 121,494 payments expired, and two committees stalled throughout. In the power loss, 627,587 expired.
   **Payments resumed 36 s after the restart**, where the documents had 13-25 s. A second power loss, without a load, took as long.
2. **It passes in both.** The worst p99 was 5.7 and 8.0 s, against limits of 3 and 3.5 s. Attackers had 15% and 19% of the terms.
3. **Not run.** The other runs used the machines' time.

## Method

All figures are measured, in one run each, with the unpatched programs of 10a83b75, `mixed`, `wan`, `retail` and no AVX-512. 24 machines of 8 AMD EPYC (family 25) virtual cores ran the validators, and two more the loads and checks.
The validators' machines were 30-33% idle on average, and lost 3-4% of their time to other tenants. Their network tunnels use the same cores.

A separate program computed exact latencies from each history. It also replayed the balances of the genesis accounts from the clients' outcomes alone, without the 352 accounts that the chains used.
It found no difference in 8.3, 3.6 and 3.6 million accounts, and no transfer with contradicting statuses.

## Faults

```sh
salvora cluster up --dir net --validators 1000 --committees 40 --accounts 30000000 --hardware mixed --network wan --fee 1 --account-price 1000 \
  --hosts "$HOSTS" --host-index "$HOST_INDEX" --seed 1 --genesis-time "$GENESIS_TIME"
salvora bench --dir net --rate 25000 --duration 320s --seed 51 --spend-chains 64 --hold-chains 16 --order-chains 4 --read-rate 200 --history history.jsonl &
salvora-lab check --dir net --history history.jsonl
```

The rate was chosen for the machine that ran both commands. It was about 30% idle during the cut, and the check of the history's 7.2 GB took 8 minutes and about 17 GiB.
The check covered 54,664 blocks, 64,119 reads, 5,768 account charges, 3,785 spends of a settled credit, 1,205 hold transfers, 414 outcomes of 180 orders, 2 audits and 14 epochs. Every epoch had one assignment hash. No validator exited by itself.

Windows are by send time, and times are in seconds. An expired payment counts until its outcome, and as at least 30 s.

| Phase | Window | p50 | p99 | Worst committee's p99 | Expired |
|---|---|---|---|---|---|
| No fault | 0-42 | 1.80 | 3.04 | 3.9 | 0 |
| A tenth killed at 43 | 42-77 | 1.78 | 2.86 | 3.8 | 0 |
| They start again | 80-90, 90-100 | 2.08, 2.19 | 3.39, 6.32 | 4.2, 8.0 | 0 |
| 6 machines cut off from 107 to 177 | 97-177 | 2.42 | 74 | 84 | 121,425 |
| Healed | 177-187 | 3.22 | 29 | 32 | 69 |
| | 187-217 | 1.95 | 5.59 | 28 | 0 |
| | 200-210, 210-220 | 1.75, 1.65 | 2.67, 2.43 | 4.1, 2.9 | 0 |
| Power loss at 227, restart at 232 | 227-280 | 49 | 95 | 98 | 590,050, and 33,056 sent just before |
| After it | 280-320 | 18 | 44 | 56 | 4,481 |

- **The kill.** Each machine asked its own validators for the root leader. The leader changed between their questions, so none killed it.
- **The cut.** The clients reached both sides. Committees 7 and 38 stalled from its start until after the healing, and no reshuffle completed meanwhile.
  They probably lacked 14 reachable members that can vote. That is unconfirmed, because the power loss dropped the unsynced logs of the kill and the cut.
- **`bench` itself failed.** In the outage its client reached `MaxPending`, which a spend chain reports as a violation. The scheduled load waits instead, so it was sent up to 15 s late at p99, which the latencies include.
  All 8 million scheduled transfers had an outcome, and the balances matched. 13 transfers of the chains ended `unknown`.
- The audit before the load took 118 s, while the network started, and the one after it about 30 s.

## Power loss

Every machine dropped its unsynced writes, and every validator started again. None cheated. Times are in seconds from the restart.

| | `wide`, 25,000/s | `deep`, no load |
|---|---|---|
| All processes have started | 5 | 3 |
| Root members are confirmed | 237 at 25-27, and 151 at 35 | 35-37, by the timeout |
| A new final root block | 35 | 37 |
| The first payment settles | 36 | |
| Settlements reach the offered rate | 67 | |

The head poll [waits 30 s for a connected validator](../decisions/answer-timeout.md) at every size again, and **honest `weak` machines use that time**. In the second run, six of them had no confirmation after 40 s.
The four whose logs were read had begun a shard download at their start, three of them from stored chunks, and had then been paused for 10-16 s. The first run logged ten pauses of 10-19 s.
No run isolated the downloads as the cause, and none had d197c9fd as a control.

In the first run, about 5,000 payments a second settled from 36 to 67 s. The generator was nearly saturated then, so the product's share is unknown.

In both runs, validators without a collector's result logged `1000 have not answered`, and advised to start them or to run `validator resume`, although all were running. In the first, 228 did so after 30 s.

## Attacks

The scenario files are unchanged: 10 x 100, 200 attackers, and 15,000/s for 300 s. The figures in parentheses are [those of e60a89eb](attacks-on-1000-processes.md), on other machines.

| | `cheating-fifth` | `slow-service-fifth` |
|---|---|---|
| History check, of 4.5 million transfers and 13 epochs | Passed | Passed |
| Expired | 0 | 0 |
| p50, s | 1.44 (1.49) | 1.86 (2.03) |
| Worst committee's p99, s | **5.7** (6.4) | **8.0** (9.1) |
| Highest p99 of a 10 s window, s | 6.6 | 9.4 |
| Attackers' terms in the last window of evidence | 32 of 215, 15% | 44 of 234, 19% |
| Failed terms: attackers, honest validators | 24, 0 | 22, 4 |
| Most attackers in a committee | 33 | 27 |

Each scenario misses only its latency limit. `attackers_lose_work`, which failed at e60a89eb, holds. No honest validator lost trust, and none logged an error.
