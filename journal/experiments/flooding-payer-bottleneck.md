# Why other payers wait 38-41 s in `flooding-payer`

Simulated at 8aae21fc, one seed, with priorities on the links: 2 committees of 25 instead of 100, four in five members at 0.12 cores, and 4,800/s from many payers.
One payer adds 10,000/s for 12 s. One client sends both loads. At 2.4 times the simulator's CPU costs, it matches the ceiling that was measured on virtual machines.

| CPU costs | Flood | Other payers' worst p99 | Unsettled, of 129,600 | Terms ended by votes | CPU of the throttled members, mean and highest, of 120 ms/s |
|---|---|---|---|---|---|
| x 2.4 | No | 42 s | 64,084 | 19 | 105, 120 |
| x 2.4 | Yes | 42 s | 67,174 | 17 | 105, 118 |
| x 1 | No | 3.6 s | 0 | 1 | 88, 112 |
| x 1 | Yes | 37 s | 8,677 | 5 | 89, 113 |

**At the measured costs, the bottleneck is the voters' CPU, and the flood is not the cause.** The ordinary load alone gives the scenario's figure. A voter pays 43 µs for a transfer, so 0.12 cores
carry 2,800/s before any fixed work (computed), and each committee gets 2,400/s and their credits. A quorum needs such members.

**With faster processors, a second cause appears.** The flooded committee carried 3,200-3,900/s in its three full terms, with certificates of 1.4-1.7 s. That exceeds the other payers' 2,400/s, so serving payers in turn should suffice.
But their p99 by second of sending went from 7 to 25 s two seconds into the flood, and stayed near the validity of 30 s, while their median was 2.5 s. Members answered "committee is overloaded" 19,479 times, and
"node has reached its limit for this client" 31,700 times; both also apply to payers that do not flood.

The likely cause, which was not isolated: the client puts a transfer that has waited 2-4 s behind its backlog, and the flood takes the capacity that would drain it. A run with a separate client for the flood would tell.
