# K14: `kill-all` resumed after 7.7 s (open, not reproduced)

**Known** from one published run of the scenario on several machines. Its limit is 5 s. The scenario passed on one machine of 28 cores.

**Attempt.** `kill-all-resumes-late.py` kills 16 validators just after an epoch change, and measures the slowest shard's first commit. Measured on 4 cores:

| Programs | Restarted | Seconds |
|---|---|---|
| With the fixes for K1 and K23 | All | 1.2-1.6 in 8 restarts |
| With those fixes | One member of each committee 8 s late | 2.9-4.1 in 6 |
| b671b9f | The same | 1.2-2.6 in 6 |

No restart missed the limit. The suspect, `hasMissedDeadline`, is unchanged: it waits for a new root run so that one faulty root leader cannot skip
a nominee, and no run showed it to be the cause. The scenario's own size was not run here, and no smaller test shows the fault.

The second and third rows show what K1's check costs when a validator is late: about 1.5 s of the 5.

The unchanged scenario later passed on one machine of 32 cores, with 3.2 s and no expiry (one run).

**Simulation.** `TestEveryShardResumesAfterAllValidatorsAreKilled` applies the scenario's faults and limit to 21 validators, at a random point of an epoch. It passes. In 200 seeds, the slowest shard resumed
after 0.8-4.2 s, and within 1.3 s in 169 of them. The test keeps the first 16. It models no CPU or disk time, so it does not explain the 7.7 s.
