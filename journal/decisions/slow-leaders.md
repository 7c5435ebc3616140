# Leaders in a mostly slow committee

## Problem

In `overload` and `hot-payee`, 80% of the validators have 0.12 cores. They can vote at 3,000 transfers/s, but [cannot lead](../experiments/committee-peak.md#slow-leaders-under-overload).
L2 keeps half of the seats as candidates, so they led most terms, and two committees settled 4,600/s.

## Amendment of L2

1. A nominee may decline. The root then nominates the next candidate of the same draw that has a higher capacity. The last one must lead, and the deadline does not move.
   An honest nominee declines if half of its last 16 votes each took over a third of a block interval, and over 100 us for each payment.
2. If a standby fails within half a term, a live candidate with twice its capacity replaces it, where one exists.

The root reads only signed votes and measured capacities. A decline asserts no figure, and gives up only its signer's term, so L1 holds.

**What a cheating fifth gains.** Its own decline gains it no term, since it could have accepted. It can pass that term to a colluder with a false capacity, and so choose whose trust is at risk.
When honest members decline, attackers lead at least their share of the remaining seats. That is 50% if an honest fifth can lead, and every term if no honest member can.
Large blocks cannot make a machine decline that needs under 100 us for a payment, which by its CPU share includes a `desktop`. A busy host can: 4 of about 40 declines in one run came from unthrottled validators.
By rule 2, a faulty standby with a low capacity can pass one more term to a colluder with a high one. It must first serve half a term, and each repetition needs twice the capacity.
No run has tested either rule under attack.

Rejected on paper:

- A capacity floor that rises after slow terms. Attackers would raise it until only they pass.
- A nominee that stays silent. Each one costs 2 s, and four in five would.
- A leader that asks for a handover when its own blocks are slow. At a committee's peak, every leader would.

We did not make leading cheaper.

## Results

Measured once each, with 2 committees of 100 on five virtual machines of 8 cores. Other changes landed between the builds.

With rule 1 alone, drawn leaders under load were unthrottled. But the step from 200/s found a slow leader and slow standbys, which failed in turn.
In `sustained-rate`, one committee then committed 100-230/s for 10 s, and its slowest transfer took 18.5 s. With rule 2 that was 3.4 s; the draws of the two runs differ too.

| Scenario | Rule 1 | Both rules |
|---|---|---|
| `sustained-rate` | Passed | Passed |
| `hot-payee` | **43.8 s**; 67,803 expired (an earlier build) | **5.0 s**; none expired. Two of the nine windows after 60 s exceeded 1.8 s; their cause is not isolated. |
| `flooding-payer`, other payers | **38.2 s**, from the step before the flood | **14.5 s**. The cause is not isolated; the [longer queue](backlog-drain.md) is a suspect. |
| `overload` | 7,490/s, above its floor of 6,300/s. **24.9 and 13.8 s** after the load fell. | Not run |

`overload` also exceeded its growth limit of 1.2, with about 1.3 for memory and 1.45 for disk, and one validator was not ready afterwards.
Its recovery probably cannot pass with this client, which resends a backlog until it expires and so keeps the leader's queue full.
[Two changes to the client](overload-recovery.md) later fixed that.

## Movers, and chains of declines

At 2091e0e, `hot-payee` missed with 4.74 s on the same kind of machines. Its logs showed two faults.

- The count of slow votes started empty in each shard. A mover with 0.12 cores accepted a term 7 s after it had caught up, and that window's p99 was 6.0 s. The count now covers all shards.
- Capacities within one class differ by noise, so up to four slow nominees declined in turn, for 4 s. A decline now passes to a candidate with twice the capacity, where one exists.
  A cheater with a high false capacity could already narrow the draw that far. Now one with half of that capacity can too.

With both changes `hot-payee` passed, and nothing expired (measured once, on one machine of 32 cores). Every leader from 60 s until the load ended was unthrottled, and no term needed a second decline.
The step from 200/s still cost each committee a slow leader and a slow standby, with a p99 of 8.7 s in the worst window. The scenario's limit starts later.
