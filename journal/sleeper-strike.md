# Sleeper strike

Measured, one run each: shape `deep` on 20 virtual machines of 8 AMD EPYC cores, 12 s epochs, 250 ms rounds, no
throttling, `retail` at 1,000/s for 270 s. 200 validators behave until epoch 17, about 140-170 s into the load.

| | `sleeper-silence` | `sleeper-strike` (equivocation and forgery) |
|---|---|---|
| Settled | all 270,000 | all 270,000 |
| Audit and replay of balances | passed | passed |
| History checker | passed | did not run |
| Penalized: attackers / honest | 0 / 0 | 179 / 0 |
| Highest p99 of a 10 s window in the first 140 s | 3.6 s | 5.4 s |
| Highest afterwards (limit 6 s) | 6.8 s | 7.9 s |

Both runs fail their latency limits. After the silent strike, the next window was back at 2.1 s. After the other, p99
stayed above 3 s for 120 s.

Windows exceed 3 s before any attack, so these runs do not isolate its cost. The likely cause is the 12 s epoch, in which
250 validators each download 750,000 accounts: with 30 s epochs, such machines held 3,200/s at 1.9 s
([reshuffle-at-scale.md](reshuffle-at-scale.md)). A banned root leader also keeps its runs until the epoch ends. Neither
cause was profiled.

The checker had no input in the earlier run, because the first blocks were pruned while the runner waited for the last
machine. The runner now follows the shards during that wait. `sleeper-committee.toml` has not been run, and nothing yet checks that every
attacker that left a proof is penalized within one epoch.
