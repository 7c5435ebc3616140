# K14: `kill-all` resumed after 7.7 s (open)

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

## With wide-area delays

The same simulation misses the limit on slower links (60 seeds each, epochs of 6 s):

| Round trip | Median | Slowest | Seeds with 5 s or more |
|---|---|---|---|
| 50-100 ms | 1.75 s | 5.5 s | 2 |
| 100-200 ms | 2.75 s | 6.0 s | 5 |
| 150-300 ms | 4.0 s | 7.0 s | 17 |

The slowest seed of each row was traced. In all three, an epoch closed within 2 s of the restart, and the next root's first blocks took 2-3 s. In two, a shard's first new term then ended
without a block. The published kill also fell at a change of epochs, but nothing shows that its cause was the same.

`TestEveryShardResumesAfterAllValidatorsAreKilledOnAWideAreaNetwork` keeps the second row's slowest seed as an expected failure.
No fix was tried: the waits of a restarted root protect against a second chain, and this bug costs only time.
