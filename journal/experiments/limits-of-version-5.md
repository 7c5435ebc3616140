# Version 5 at its limits, on 1,000 processes

## Questions

One machine holds about 100 throttled validators, so it has neither a root with check groups nor 40 committees. These questions need 24 to 28 machines:

1. Do the changes that gained in simulation lower the p50 and the worst committee's p99 of `wide` at 60,000/s, also with a tenth killed?
2. Does the network recover within 10 s after a quarter of its machines return, and after an overload?
3. What do payments below the account price cost at that size?

## Answers

1. **Without a fault, no.** Over 270 s, the p50 was 1.65 s against d197c9fd's 1.66, and the p99 3.3 against 3.6. The worst committee's p99 was **worse**: 9.6 s against 4.2, from one change of leader.
   With a tenth killed, it was 2.7, 2.8 and 5.2 s against one sample of 7.0.
2. **No, but sooner.** From 10 to 45 s after the healing, the worst p99 was 6.2 and 5.2 s against 23. After an overload it took 30 s.
3. **60,000/s is not sustained.** 54,000/s settled against d197c9fd's 37,000/s, and over 141,000 payments expired.

## Method

All figures are measured: `wide` (40 x 25, 30 million accounts), `mixed`, `wan`, `retail` with seed 51, default settings, AVX-512 off.
28 machines of 8 AMD EPYC (family 25) virtual cores ran the validators, and two more the loads. Five networks ran in turn within 40 minutes: A, C and D of af609130, and B and E of d197c9fd.

- **The hosts were disturbed.** Without a fault, they lost 1-42% of their time to other tenants in A (median 11%), and 1-46% in B. Which hosts lost most changed within minutes. The median host was a third idle.
- **The figures of A and B are windows of one load each**, by send time. Windows are not independent: each inherits the scores, slot moves and backlogs of the earlier ones. The commits did not alternate.
- The generators have the `bench` part of [time-breakdown.patch](time-breakdown.patch), and [time-windows.py](time-windows.py) prints the windows. Latencies come from every 29th payment, and expiries are exact.
  The validators are unpatched, except in D.
- **Checks.** All 62.4 million transfers of A's base load got an outcome, and the audit of the supply passed. No balances were replayed, and no history was checked. B to E were stopped without an audit.
  No validator of A, B or C logged an error.
- A kill takes the validators with one last digit, and the current root leader. They start again 50 s later (45 s in B). A cut separates 7 machines from the others and from the generators.

## A and B: one load of 60,000/s each

*Others* is the worst committee's p99 without the hot payer's own payments. Times are in seconds.

| Condition | Commit | Window | p50 | p99 | Worst | Others | Root blocks/s, by 10 s | Expired |
|---|---|---|---|---|---|---|---|---|
| None | af609130 | 25-115 | 1.74 | 3.71 | 10.0 | 8.5 | 1.9-3.9 | 0 |
| | | 115-205 | 1.67 | 3.44 | 9.6 | 5.3 | 2.6-4.0 | 0 |
| | | 205-295 | 1.56 | 2.41 | 3.5 | 3.5 | 3.6-3.9 | 0 |
| | d197c9fd | 25-115 | 1.70 | 3.09 | 3.3 | 3.3 | 2.1-3.9 | 0 |
| | | 115-205 | 1.54 | 2.47 | 4.2 | 4.2 | 3.6-4.0 | 0 |
| | | 205-295 | 1.78 | 3.99 | 4.9 | 4.9 | 2.0-3.9 | 0 |
| Kill, 5 s into the window | af609130 | 295-345 | 1.56 | 2.27 | 2.7 | 2.7 | | 0 |
| | | 380-430 | 1.53 | 2.21 | 2.8 | 2.8 | | 0 |
| | | 465-515 | 1.55 | 3.01 | 5.2 | 5.2 | | 0 |
| | d197c9fd | 295-345 | 1.74 | 4.09 | 7.0 | 6.7 | | 0 |
| Cut 1, from an epoch switch | af609130 | 550-620 | 1.90 | 38 | 48 | 47 | 2.3-4.0 | 53,916 of the hot payer, 2,585 of its neighbors |
| After it | | 630-665 | 1.63 | 3.98 | 6.2 | 4.9 | 3.0-3.8 | 0 |
| | | 630-690 | 1.80 | 4.18 | 6.0 | 4.6 | 1.6-3.8 | 0 |
| Cut 2, other machines, in mid-epoch | af609130 | 690-760 | 1.83 | 3.16 | 4.4 | 4.4 | 2.1-3.8 | 0 |
| After it | | 770-805 | 1.95 | 3.70 | 5.2 | 5.2 | 2.3-3.3 | 0 |
| | | 770-830 | 1.89 | 3.50 | 4.8 | 4.8 | 2.3-3.4 | 0 |
| Cut 1's machines, in mid-epoch | d197c9fd | 385-455 | 2.73 | 53 | 58 | 58 | 2.0-3.1 | 72,466 of the hot payer, 142,040 of others |
| After it | | 465-500 | 2.01 | 20 | 23 | 21 | 2.9-3.5 | 0 |
| 110,000/s more: the base load | af609130 | 830-910 | 3.12 | 16 | 31 | 29 | 1.4-2.6 | 0 |
| The added load | | | 12.4 | 69 | 78 | 74 | | 275,220 of the hot payer, 62,702 of its neighbors, 48,394 in two other committees |
| 60,000/s more: the base load | af609130 | 980-1040 | 2.02 | 4.57 | 6.3 | 5.6 | | 0 |
| The added load | | | 2.04 | 4.83 | 6.8 | 5.8 | | 0 |

- A cut's expiries include those of payments sent just before it. B was stopped 66 s after its healing, when the hot payer still had a backlog.
- B's 7.0 s may predate its kill: the payments of 290-300 already had 7.5 s.
- The added loads have the same hot payer. **The generator of 110,000/s was saturated**, and 10 s late at p99, which its latencies include.
  Both loads together settled 86, 129, 143, 155, 173, 139, 168 and 168 thousand a second, by 10 s. The base load's worst p99 was 6.2, 6.4, 4.5 and then 2.9 s in the 10 s windows after the scheduled end.
- Mean resident memory was level at 320 MiB for each validator. The overload raised it from 300 to 393 MiB, still rising at its end, and it then stayed at 360.

## C and E: payments below the account price

`--fee 1 --account-price 1000`, for 70 s at 60,000/s, from 55 s after the validators' start. Both networks were stopped about 6 s after the load. An unresolved payment counts as at least 30 s.

| Commit | Settled, thousands/s, by 10 s | p50 of the last three 10 s | Root blocks/s | Hosts idle |
|---|---|---|---|---|
| af609130 | 33, 34, 59, 80, 60, 59, 56 | 2.4, 2.7, 3.0 | 1.1-2.8 | 4-30% |
| d197c9fd | 9, 23, 47, 48, 54, 30, 51 | 8.7, 11.8, 8.8 | 1.0-2.0 | 4-32% |

In C, the p50 was 3.7 s and the worst p99 44 s. 141,047 payments expired, and 49,110 were unresolved, mostly the hot payer's. Its generator was 2.8 s late at p99.
E's timeline was not copied before the machines were released, so its expiries are unknown. Both runs include a new network's first load, and neither reached a steady state.

D is the [time breakdown](time-breakdown.md#at-af609130-version-5): 50 s without a fault or a price, with a p50 of 1.59 s and a worst p99 of 3.5 s.

## Earlier runs, at 30f427c1

Separate loads on 24 other machines that were 10-35% idle, with unpatched generators. The three runs of 30f427c1 passed their checks.

| Condition | p50 | p99 | Worst | Note |
|---|---|---|---|---|
| None, 95 s | 1.76 | 3.81 | 4.35 | The p99 was 4-4.8 s in all committees after each epoch switch |
| The same, d197c9fd | 1.71 | 2.82 | 4.42 | 2.5-3.8 s after a switch |
| Kill, 60 s | 2.04 | 5.26 | 6.36 | The generator was 1.8 s late at p99 |
| Cut, 150 s | 2.75 | 38 | 58 | 110,037 expired, 25,717 of them in an ordinary committee. The root made 1.1-2.5 blocks/s for 50 s after the healing. The generator was 4.7 s late. |

## The misses

The causes come from the logs. None was isolated by a second run.

| Goal | Result | What stands in the way |
|---|---|---|
| A p50 of 1.2 s | 1.56-1.74 s | Root finality takes 650 ms, and the three waits for a block 570 ms ([breakdown](time-breakdown.md#at-af609130-version-5)). |
| A worst p99 of 2 s | 3.5-10 s | Each epoch switch changes all 40 leaders and starts about 220 downloads, and up to 5 leaders are replaced within seconds. At 110 s, the hot committee's new leader was a `desktop` on a host that lost 44-55% of its time. It proposed over a second late, began a mover's download 1.4 s later, and was replaced after 4 s. 17,575 payments were queued by then, and the hot payer's backlog took 20 s. |
| 3 s after every kill | 5.2 s once | An epoch switch came 5 s after that kill, and 14 takeovers followed. In the worst committee, the new leader was alive but late. |
| Only the hot payer's excess expires in a cut | 2,585 others, once | The hot committee certified no block for 23 s. Six members began to download its state 7 s after the cut, and needed 6-17 s. Meanwhile two terms went to leaders that were cut off. In cut 2, the reshuffle waited until the healing, and nothing expired. |
| 3 s from 10 s after the healing | 4.6-5.2 s without the hot payer | Returning members began 955 downloads within 10 s of the first healing. The root fell to 1.6-2.5 blocks/s at the switches of 670 and 776 s. The windows without a fault miss 3 s too. |
| The same after an overload | 30 s | The added load ended about 7 s late, and its clients retried for 40 s more. The median host was 15% idle. |
| 120,000/s within 3 s | 6.8 s | The hot committee, in the first 30 s. It had 3.2-5.1 s in the last three windows of 10 s. |
| 60,000/s below the account price | 54,000/s | The hot payer's backlog never drained, and the root made under 3 blocks/s. The hosts were nearly saturated, so the product's share is unknown. |

## Not run

- `cheating-fifth` and `slow-service-fifth`.
- d197c9fd at 120,000/s and 170,000/s, and its second and third kills and cuts. A third cut of af609130.
- The overload with an account price, and a history check.
