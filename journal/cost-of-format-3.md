# What the fixes of format 3 cost

b671b9f and db5aa25 ran alternately, three times each, on one otherwise idle machine with 32 cores, without emulated hardware:

```sh
salvora cluster up --dir net --validators 32 --committees 4 --accounts 100000 --epoch 10s
salvora bench --dir net --workload retail --rate 10000 --duration 30s --seed 1 --json
salvora cluster down --dir net && time salvora cluster up --dir net
```

| | b671b9f | db5aa25 |
|---|---|---|
| Settled, of 300,000 | All | All |
| Settlement p50, ms | 299, 306, 300 | 301, 298, 306 |
| Worst committee's p99, ms | 495, 479, 479 | 480, 478, 499 |
| CPU for one transfer and member, µs | 67.7, 68.6, 67.7 | 68.1, 69.3, 68.3 |
| Restart of all validators until payments work, ms | 1,183, 1,198, 1,212 | 1,062, 1,205, 1,416 |

The ranges overlap in every row. These runs have no faults, and do not saturate the machine. The waits that a fix adds after a fault are in its own file.
