# What the fixes of format 3 cost

b671b9f and 9d508ab ran alternately, three times each, on one otherwise idle machine with 32 cores, without emulated hardware:

```sh
salvora cluster up --dir net --validators 32 --committees 4 --accounts 100000 --epoch 10s
salvora bench --dir net --workload retail --rate 10000 --duration 30s --seed 1 --json
salvora cluster down --dir net && time salvora cluster up --dir net
```

| | b671b9f | 9d508ab |
|---|---|---|
| Settled, of 300,000 | All | All |
| Settlement p50, ms | 297, 309, 304 | 295, 309, 305 |
| Worst committee's p99, ms | 488, 497, 490 | 480, 512, 516 |
| CPU for one transfer and member, µs | 68.3, 67.5, 69.0 | 66.1, 70.3, 68.2 |
| Restart of all validators until payments work, ms | 1,202, 1,236, 1,169 | 1,394, 1,115, 1,214 |

The ranges overlap in every row. These runs have no faults, and do not saturate the machine. The waits that a fix adds after a fault are in its own file.
