# Three scenarios of version 5, with d197c9fd as the control

## Questions

The development machine lost 15-37% of its time to other tenants, so that a root block took up to 4 s in a scenario of 25 validators. It also has fewer than the 40 cores of `hot-shard`.

1. Does `slow-service-fifth-small` pass as often as with d197c9fd, now that a long term counts as several?
2. Do `hot-shard` and `flooding-payer` fail because of version 5, or because of their machines?

## Answers

1. **Yes, and neither passes reliably:** 8 of 12 runs against 6 of 12. `attackers_lose_work` failed in 4 against 3, and the latency in 0 against 4.
2. **d197c9fd fails both too.** `hot-shard` saturated its hosts, so a regression is not excluded.

## Method

All figures are measured, with unchanged scenario files and AVX-512 off, on six machines of 8 AMD EPYC virtual cores. They lost 2-35% of their time to other tenants too.
Version 5 is 8c0c3394 with the fixes of [long terms](../bugs/bug-long-term-counts-once.md), [successors](../bugs/bug-successor-displaces-its-own-blocks.md) and [light members](../bugs/bug-k15-light-members-return-late.md).
No run reported a violation other than those below.

## `slow-service-fifth-small`

Each machine ran both builds twice, alternately. A star marks a run that failed `attackers_lose_work`.

| Build | Attackers' terms against those of five honest validators | Worst p99, s |
|---|---|---|
| Version 5 | 7/5.0*, 4/5.0, 3/5.3, 3/5.3, 1/5.8*, 3/6.3, 4/5.3, 6/4.5*, 5/5.5, 5/4.8*, 5/5.8, 3/5.3 | 1.7-2.6 |
| d197c9fd | 5/5.3, 5/5.8, 4/6.0, 5/5.3, 4/6.3, 8/4.5*, 5/5.3, 4/5.8, 4/5.0, 3/5.5, 8/4.5*, 6/4.8* | 2.1-3.0 in eight; 3.8, 4.6, 4.8 and 9.2 |

A run has about 25 terms, and a failed one counts. So each of the five attackers must only be drawn once to reach the honest mean. The run with one attacker's term failed because that term completed, and so cost no work share, which `max_attacker_term_share` requires too.

## `hot-shard` and `flooding-payer`

Five machines ran the validators and one the load, once for each build.

| Scenario | Build | Hosts idle | Result |
|---|---|---|---|
| `hot-shard` | Version 5 | 8-17% | 8 of 12 moves were abandoned. The extra wait was 6.3 s, and the busiest shard had 2.80 times the mean load from 110 s. Nothing expired. |
| | d197c9fd | 7-18% | 2 of 3 moves were abandoned: 7.2 s, and 2.18. Nothing expired. |
| `flooding-payer` | Version 5 | 36-53% | The other payers had 35.5 s, and 436,349 of 1,383,997 transfers expired. |
| | d197c9fd | 39-50% | 41.4 s, and 687,917 expired |

In `flooding-payer`, both builds had a p99 of over 40 s in the two windows before the flood. So its ordinary load [is still the overload](flooding-payer-bottleneck.md), and no admission rule can meet its limit on these processors.
