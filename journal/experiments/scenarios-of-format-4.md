# Every scenario on format 4

**Answer:** no run violated P1-P5, `settled` or an order's key. One run, the first of `overload-small`, could not be checked.
Of 53 runs of 31 files on one machine, 47 passed. Of 33 files on [several machines](#several-machines), 21 passed. Six files were not run.

## One machine

All figures are measured, with `salvora-lab scenario FILE --json`, unchanged files and AVX-512 off. Clusters of up to 25 validators and `all-features` had 4 cores, and the others 8, of a
machine whose other cores ran tests. Builds or a second cluster often shared those cores. The p99 is the worst committee's over the whole run, so it includes the stalls that a file causes.

| Scenario | Commit and result of each run | p99, s |
|---|---|---|
| `all-features` | 73a4c7da **failed**; 73a4c7da passed; c1d7962e passed; c1d7962e passed; c1d7962e passed | 5.8, 6.4, 9.3, 14.7, 6.8 |
| `capacity-lying-leaders` | 7a378481 passed | 1.1 |
| `capacity-ranking` | 7a378481 passed | 0.6 |
| `cut-off-wide-small` | 7a378481 passed; 73a4c7da passed | 1.4, 1.3 |
| `drain-backlog` | 7a378481 passed | 12.3 |
| `flood-all-roles` | 7a378481 passed | 1.7 |
| `flood-clients` | 7a378481 passed | 1.0 |
| `flood-peers` | 7a378481 passed | 1.0 |
| `grow-committees` | 7a378481 passed | 0.6 |
| `grow-committees-faults` | 7a378481 passed; 73a4c7da passed | 2.8, 1.3 |
| `handover-large-state` | 7a378481 passed | 1.0 |
| `isolate-committee` | 7a378481 passed; a60ee560 passed | 26.1, 28.8 |
| `kill-all-repeatedly` | 7a378481 passed; a60ee560 passed | 12.3, 12.6 |
| `kill-all-wide-small` | 7a378481 passed; 73a4c7da passed | 12.9, 13.4 |
| `kill-tenth-wide-small` | 7a378481 passed | 1.1 |
| `live-upgrade` | 7a378481 passed | 0.5 |
| `live-upgrade-defectors` | 7a378481 passed; 73a4c7da passed | 3.1, 3.2 |
| `live-upgrade-faults` | 7a378481 passed; 73a4c7da passed | 0.5, 0.8 |
| `overload-small` | 1100eaa0 **failed**; 8715f8df **failed**; 346608c7 **failed** | 77.5, 228.6, 62.4 |
| `pause-leaders` | 7a378481 passed; a60ee560 passed | 1.0, 1.4 |
| `roll-back-disks` | 7a378481 passed; a60ee560 passed | 1.2, 0.6 |
| `settled-cheating-leaders` | 7a378481 passed; a60ee560 passed | 1.4, 2.1 |
| `settled-kill-payer` | 7a378481 passed; a60ee560 passed | 14.9, 16.0 |
| `shrink-committees` | 7a378481 passed | 0.6 |
| `shrink-committees-faults` | 7a378481 passed; 73a4c7da **failed** | 2.1, 1.6 |
| `slow-links` | 7a378481 passed | 2.0 |
| `slow-service-fifth-small` | 7a378481 **failed**; 73a4c7da passed | 3.6, 2.0 |
| `split-committee` | 7a378481 passed; a60ee560 passed | 7.4, 11.0 |
| `split-root` | 7a378481 passed; a60ee560 passed | 16.5, 17.9 |
| `unfair-score` | 7a378481 passed | 1.3 |
| `wipe-disks` | 7a378481 passed; a60ee560 passed | 2.1, 0.9 |

## Failures

| Run | Missed limit | Cause |
|---|---|---|
| `slow-service-fifth-small`, 7a378481 | A p99 of 3.63 s against 3.5 s. Attackers led 7 terms, and as many honest validators 5.5. | The product's [known miss](worst-committee.md), on cores that were 51% busy. The genesis put all five attackers into one committee, and only the first 10 s window exceeded 3 s. They failed 6 of their 7 terms, but in 75 s a validator has about one turn. |
| `shrink-committees-faults`, 73a4c7da | Both restarts of a retiring committee's leader selected no validator. Every payment settled. | Not established. The selector needs the status's leader among that committee's members, and the fault is due just as an epoch opens, when the two probably belong to different epochs. It was not repeated. Also, this file's two cheaters are among its leavers. |
| `overload-small`, 1100eaa0 | 6,178/s against 6,300/s, and 2,525/s in the overload's last minute. A p99 of 70-73 s after it, against 3 s. The history was not checked. | **Not saturation:** the cores were 37% busy, and the generator's p99 lag was 5 ms. See below. |
| `overload-small`, 8715f8df | 3,479/s and 2,925/s, a p99 of 59-64 s, and growth of 1.21 in disk and 1.25 in goroutines against 1.2. | Saturation, which I caused: a second cluster took the cores to 96%, and the generator was up to 121 s late. The history of 19.1 million transfers passed. |
| `overload-small`, 346608c7 | A p99 of 38 and 22 s after the load fell, against 3 s | K13. It had 10 cores, and the generator's p99 lag was 2 ms. It met its limits on rate and growth, and the history of 19.1 million transfers passed. |
| `all-features`, 73a4c7da | The wait for the end of the upgrade's notice never ended, so the retirement did not happen. | The file's error. Its notice of 20 s was exactly four epochs, so the rules could change in the block that ended it. From c1d7962e it is 22 s. |

**The collapse of the first `overload-small` did not repeat in the third, and its cause is only partly known.** In the first run, most 10 s windows settled 5,000-10,000/s until 800 s, and then 1,000-3,800/s. One committee did not recover when the load fell to 3,500/s.
The checker's block follower of that shard had stopped at a block of 688 s. It downloaded all blocks up to the head at once, and started another attempt every 4 s, against members with 0.12 cores. Since 8715f8df it catches up from the archive.
I did not show whether those downloads caused the fall, or only followed the committee's trouble. If they did, one reader can hold a slow committee down. [Shorter overloads](waiting-for-a-block.md) also miss the recovery time, so the product's
[K13](../bugs/bug-k13-overload-growth.md) stays open either way.

## Every feature in one load

`all-features` has 25 validators and 5 joiners, of which 5 cheat. The [checker](../decisions/history-checker-of-format-4.md) counted:

| Commit | Transfers | Reads | Orders | Their outcomes | Hold transfers | Upgrades, shard starts, closures | Violations |
|---|---|---|---|---|---|---|---|
| 73a4c7da | 77,720 | 22,467 | 1,213 | 3,597 | 750 | 1, 1, 0 | 0 |
| 73a4c7da | 79,353 | 24,014 | 1,400 | 4,303 | 745 | 1, 1, 1 | 0 |
| c1d7962e | 79,405 | 24,071 | 1,383 | 4,271 | 740 | 1, 1, 1 | 0 |
| c1d7962e | 78,823 | 23,455 | 1,317 | 4,022 | 706 | 1, 1, 1 | 0 |
| c1d7962e | 79,035 | 23,728 | 1,407 | 4,296 | 727 | 1, 1, 1 | 0 |

## Several machines

Measured with unchanged files on machines of 8 AMD EPYC virtual cores: 24 for 1,000 validators, and otherwise 2 to 8. AVX-512 was off, and the machines that we checked were Zen 3, which lacks it.
Each file ran once for each commit that its row names. **Every history check passed.** Of 33 files, 21 passed.

| Scenario | Commit | Result | Worst committee's p99, s | Missed limit |
|---|---|---|---|---|
| `colluders-45-forge`, `colluders-45-fork`, `colluders-54` | 3334ad0f | Passed | 1.5, 1.6, 12.7 | |
| `combined-faults` | a60ee560 | Passed | 30, with the expiries that it provokes | |
| `drain-hot-payer` | e60a89eb | Passed | 4.9 | |
| `handover-bad-chunks`, `handover-kill-movers`, `handover-kill-sources`, `handover-partition`, `handover-weak-movers` | e60a89eb | Passed | 2.9, 2.6, 1.4, 2.6, 1.8 | |
| `handover-faults` | 0b970dea | Passed | 1.9 | |
| `hot-payer-neighbors` | e60a89eb | Passed | 1.7 | |
| `kill-all-large-state`, `kill-tenth`, `outbound-only` | e60a89eb | Passed | 6.3, 0.7, 6.4 | |
| `sleeper-committee` | 0b970dea | Passed | 1.1 | |
| `sleeper-strike` | a60ee560 | Passed | 1.3 | |
| `slow-hot-committee`, `slow-hot-committee-genesis`, `slow-population` | e60a89eb | Passed | 38, 70, 0.9 | |
| `soak` | e60a89eb | Passed: 3.6 million transfers, 120 reshuffles | 0.7 | |
| `cheating-fifth` | e60a89eb | **Failed** | 6.4 | 3 s ([why](attacks-on-1000-processes.md)) |
| `slow-service-fifth` | e60a89eb | **Failed** | 9.1 | 3.5 s. Attackers led 75 terms, and as many honest validators 44. |
| `kill-all` | e60a89eb | **Failed** | 7.6 | It resumed after 5.2 s instead of 5. |
| `kill-all-wide` | e60a89eb | **Failed** | 24.6 | It resumed after 13.4 s instead of 10. Nothing expired. |
| `hot-shard`, `shifting-hot-spot` | e60a89eb | **Failed** | 2.2, 1.6 | A slot move delayed payments by 3.8 and 3.7 s instead of 3 (K16). Both passed on format 2, on other machines. |
| `reshuffle-at-scale` | 0b970dea | **Failed** | 2.1 | One second's p95 was 3.05 s, and the median's 1.37. |
| `payer-burst` | e60a89eb; 3334ad0f | **Failed** | 28; 17 | The other payers had 3.15 and 3.67 s instead of 3. Nothing expired. In the first run, one validator was still catching up at the end. |
| `sustained-rate` | e60a89eb | **Failed** | 40 | 3 s |
| `hot-payee` | e60a89eb; 3334ad0f | **Failed** | 42; 33 | 3 s. eb550a5 had 39 s on the machines of the second run. |
| `flooding-payer` | e60a89eb; 3334ad0f | **Failed** | 42; 43 | The other payers had 41 and 38 s instead of 3. |
| `overload` | e60a89eb | **Failed** | 43 | 5,250-5,470/s instead of 6,300, 34-39 s after the load fell, and growth of memory and disk by 1.2-1.6 |

The last four throttle 80% of their validators to 0.12 cores, and their rates assume that `sustained-rate` passes. It does not on these processors, so their ordinary load is already an overload. One of the five machines at e60a89eb also lost up to 62% of its time to other tenants.

**Not run:** `kill-tenth-wide` and `cut-off-wide`, whose faults were [applied by hand](large-runs.md#the-release-against-eb550a5) without a history check; `sleeper-silence`, `reshuffle-at-scale-wide`, `stop-and-copy` and `stop-and-copy-wide`.
