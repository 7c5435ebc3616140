# Admission: one table, one route, one queue

## Problem

At b4ee068 a transfer passed through three tables and three resend loops before its block, and the leader's queue had
congestion modes, heavy payers, flood shares and eviction ([history](overload.md)). The faults that remained:

- A forward did not name its term. A successor that got a fresh term number dropped it, which cost 2 s.
- An entry node stayed with a member that answered `busy` to everything.
- One connection carried all of an entry node's forwards, and a lost one waited 2 s.
- A leader or member whose state lacked a moved slot answered that the payer did not exist.
- After an outage of 4 s, the credit windows restarted at about the steady load.

## Decisions

| Question | Choice | Alternatives |
|---|---|---|
| Spreading bytes over connections | Acknowledgements, and a window for each peer that starts at 14 kB and doubles while they are prompt. The excess goes through other members. | A fixed 14 kB would add a hop to half of the traffic on good links. Not built. |
| Blame for a relayed forgery | The relay verifies signatures too. | Blaming the pair of relay and origin would allow thousands of slow batches in a term. Not built. |
| Queue limit | One second of work, plus the time since the last final block. A payer holds at most what remains free. | Eviction by age would refuse the oldest transfers after a stall. Not built. |
| A transfer that the leader cannot execute | Held for 1 s, then `busy`. Only a member's final head may refuse it. | Passing on the ledger's error was the fault with moved slots. |
| Credit backpressure | A destination accepts credits or does not. Its silence does not count as backlog age. | A bound on the count alone would let a slow committee hold 131,072 credits. Not built. |

The source's leader no longer sends a frozen slot's transfers to the next owner. Entry nodes resend them, two network delays later.

The packages concerned, with `query`, had 75 named constants and 5 timer sites in 4,054 lines. They now have 59 and 4 in 4,170 lines.

## Results

Simulated with 2 committees of 25, `mixed` and 3,000/s, one run each. The runs include staged credits and the new leader rules,
so none isolates a gain of this design.

| Run | Worst committee's p99 |
|---|---|
| No fault (e005b4c) | 1.15 s |
| `--internet` (e005b4c) | 1.29 s |
| A shard leader killed (e005b4c) | 2.43 s; the slowest payment took 2.9 s |
| One payer adds 24,000/s for 10 s, seeds 1-3 (81f4362) | Other payers: 2.5, **4.1** and 1.9 s. None of the 240,000 expired. |

**The burst's miss is a slot move.** After 12 s the planner moves the payer's neighbors, and a saturated source keeps them frozen
for 3 s. In seed 2, every other second has a p99 of at most 2.3 s. Freezing only while the source's headers are recorded as quickly
as the destination's ([patch](../experiments/admission-late-freeze.patch) for e005b4c) changed 4.2, 3.9 and 3.3 s to 3.1, 2.2 and 3.3 s. We rejected it:
it is unreliable, and it withholds the move from the overloaded shards that need it most.

**`hot-payee` and `overload` fail at 6,300/s.** Measured once each with 2 committees of 20 instead of 100, on a machine with a load average of 50-80.
`hot-payee` fell behind within seconds, and an overload of 60 s settled 3,400-4,000/s (4ddd994). 80% of their validators have 0.12 cores, of which the
fixed cost took about 0.045. Candidates are now at least half of the seats, so those validators lead, and they cannot lead 3,150/s.
With 45% throttled, so that the capacity filter excludes them, `hot-payee` passed with a p99 of 0.61 s (e005b4c). That quorum hardly
needs throttled members, so the run does not isolate the leaders.

Those runs showed a fault: a slow leader had 30,000-58,000 unverified transfers, refused none, and built empty blocks. It now
refuses before any state lookup, refuses what has waited a second for verification, and verifies a batch before a small block (e005b4c).
With fast leaders that gains nothing (simulated: 349,000 against 359,000 settled under overload). The throttled overload then
settled 4,200-4,900/s (0d0d34c, load average 90), and still failed both latency limits after its end, with 27-40 s. Members ended most terms
early, and each gap let the next leader queue several seconds of work.

Letting members keep refusing for 500 ms into a new term ([patch](../experiments/admission-renewed-backoff.patch) for 010680a) cut resends
by 16% and raised throughput by 1% (simulated overload). That did not justify another rule.

**A single call misses 200 us.** These are the estimates of `bench --mode wallet` for the entry node, measured with 2 committees of 8 on
an otherwise idle 32-core virtual machine, in three alternating runs of 7 s:

| Build | 2,000/s | 8,000/s |
|---|---|---|
| f1b3147 | 484, 630, 504 us | 425, 316, 375 us |
| With a read buffer, and fewer deadline changes for each call (f257ecf) | 591, 509, 537 us | 357, 366, 213 us |

In an earlier profile at 250 calls/s for each node, a call took about 105 us in the HTTP
handler, of which 22 us were ours, 65 us to read frames, 50 us in the connection's goroutine, and up to 42 us for signatures in batches of five.
So the bottleneck is Go's HTTP/2 server and its wakeups. The second row's gain is within the noise. We reverted it: a client that stopped reading held a slot for 40 s.
