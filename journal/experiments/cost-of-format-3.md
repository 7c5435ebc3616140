# What the fixes of format 3 cost

b671b9f and eb96e66 ran alternately, three times each, on one otherwise idle machine with 32 cores, without emulated hardware:

```sh
salvora cluster up --dir net --validators 32 --committees 4 --accounts 100000 --epoch 10s
salvora bench --dir net --workload retail --rate 10000 --duration 30s --seed 1 --json
salvora cluster down --dir net && time salvora cluster up --dir net
```

| | b671b9f | eb96e66 |
|---|---|---|
| Settled, of 300,000 | All | All |
| Settlement p50, ms | 300, 304, 301 | 304, 299, 298 |
| Worst committee's p99, ms | 499, 504, 495 | 491, 481, 477 |
| CPU for one transfer and member, µs | 65.7, 65.8, 64.8 | 69.6, 63.4, 64.7 |
| Restart of all validators until payments work, ms | 1,188, 1,198, 1,251 | 1,412, 1,223, 1,084 |

The ranges overlap in every row. These runs have no faults, and do not saturate the machine. The waits that a fix adds after a fault are in its own file.
