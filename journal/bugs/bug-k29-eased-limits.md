# K29: Limits that were eased after a failure (partly open)

Known from [a review](../experiments/core-review.md#changed-tests).

| Test | Now |
|---|---|
| `TestTimeoutBacksOffAndRecovers` | It has its 30 blocks again, and passes with its five seeds and no change to the system. |
| The soak's check of the archive | `TestDiskUseLevelsOffAfterTheRetentionPeriod` applies the original rule to all of the archive's files. |
| `TestLimitFollowsTheCapacityOfTheQuorum` | Open. It checks 750 ms again, as an expected failure, and still requires 1 s. |

**The timeout.** The pass is narrow: 6 of 40 seeds need more than 30 blocks. The timeout falls after two timely leaders, and a run has 16
views, so a run that began before the network healed delays it to about block 33. Letting one leader lower it would let one cheater do so.
So the limit in blocks is wrong for runs of 16 views, and the system follows L5. That test stays as it is.
`TestTimeoutRecoversWithTheSecondTimelyRun` adds the exact bound for 40 seeds: the first view of the second run after the healing.
It held in 199 of 200 seeds. In the other, round trips of 4-6 s gave only 8 blocks in the 2 minutes before the healing, not 10.

**The archive.** It fills for 25 hours, so no load of an hour can meet `max_growth`. The new test runs 120 simulated hours, and allows
the last quarter 1.1 times the second, in the mean and at the maximum, as the soak does. It fails if segments are not pruned.
Its blocks are empty, and it uses no real processes.

**The latency.** A saturated committee's certificates take 872-936 ms in the test's model, because the controller's target is 875 ms. We
tried the earlier target of 625 ms on two simulated committees of 25. At 17,000/s the worst p99 was 1.6 s with both. At 20,000/s it was
24 s instead of 3.7 s for one seed, and 26 s instead of 31 s for another. On real machines that target was
[one cause of a collapse](../experiments/committee-collapse.md#causes), so the longer one stays.

A second attempt made the target 625 ms plus four times the block's building time, up to 875 ms. It passed the test's 750 ms.

| Comparison, one run each | 875 ms | The attempt |
|---|---|---|
| Simulated at 17,000/s, 8 seeds: worst p99 under 3 s | 4 | 5 |
| Expired in the one seed that collapsed | 36,611 | 45,624 |
| 16 overloaded processes on 4 cores, measured | 7,365/s | 7,079/s |
| The test's model at 9,000/s, with a fast leader and a path of 630 ms | 7,024/s | **2,725/s** |

It was not kept. It saves about 200 ms, but a committee whose links are slow loses most of its rate, and its payments then expire (K15).
