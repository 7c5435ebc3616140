# Flow control under overload

The client's window has since been [replaced](client-window.md).

## Problem

The aim is 90% of the peak goodput at four times the capacity. One committee of 9 machines with 0.15 cores and `wan` got 2,000/s of `retail`,
and 20,000/s for 25 s. At 7f7894a it then settled about 1,400/s, and had not recovered 15 s after the overload (measured).

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A member verified and queued whatever the route to the leader could not send. The leader refuses only what reaches it. | Scans of those transfers took 25% of the members' CPU, which delayed their votes and acknowledgements, which shrank the route further. | A send buffer of four windows. Beyond it the member refuses before the signature check. |
| Each payer that was refused once got a flow, with its own window of 1,024 and its own hedges. | 600 flows. The shared flow had nothing in flight. | Only a payer with 64 new or refused transfers in one flush gets one. |
| The shard's window lost 1 for each late transfer, from 131,072. | It closed after 10 s, and then too far: the leader's queue was empty. | One window for each flow (below) |
| Each term reopened every window to 32,768. | 20,000 transfers and 10,000 hedges after each handover | 8,000 for each second of a pause, and at a new term only if refusals had closed it |
| A saturated member looked silent, and all of its transfers were sent again. | 17,000 hedges in one second | After 1,024 refusals, such a hedge shrinks the window too. |
| Near capacity, members differ in latency by over a hedge delay. | Copies of overtaken transfers added 30-50%, and the committee collapsed at a load that it could carry. | Timeouts grow by the latency above the base. At 1,800/s on 7 simulated machines of 0.08 cores, seeds 1-3 then settled 1,818, 1,782 and 1,624/s instead of 1,401, 1,604 and 1,405. |
| A refusal freed its place in the window at once. | 15,000 refusals in a second, at the rate of the flushes | It keeps the place for about 250 ms. |
| The oldest transfer of a long backlog is always about to expire. | The committee was idle beside a backlog, and proofs of expiry delayed new payments to 5 s. | Transfers with under 4 s left go last. |

## The client's window

| Version | Result |
|---|---|
| Shrink by 1 for each refusal or late proof, with a floor of 1.5 s of the proven rate | Good goodput, but a committee that accepts less than that floor refused each transfer four times. An [earlier patch](../experiments/committee-peak-window-floor.patch) failed in the same way. |
| Retries before new transfers | The backlog's retries then delayed new transfers by 8 s. |
| A fixed latency threshold | A network with a latency above it would throttle itself to the least window for good. |
| A size that always settles at 1.25 times the base latency | The root's delay is part of the latency. With 1,000 processes and root stalls of 2-5 s, clients throttled committees at a fifth of their capacity, and 4-14% of the transfers expired (measured). |
| That target only after 1,024 refusals and a backlog of 8 s | Too late for a slow committee: 1,200-1,793/s instead of 1,316-1,867/s in the simulated test, over 8 seeds. |
| Ending the overload 8 s after the last refusal | A well-sized window causes no refusals, so the backlog filled the leader's queue again and delayed new transfers by 8 s. |
| Pacing the window over a round trip | No gain |
| **A floor of 1.05 times the proven rate times the measured latency. The target applies after 1,024 refusals since the last stall, and a backlog of 4 s.** | Chosen. By Little's law the floor is what the committee has accepted, plus a probe. A backlog gets no floor, so it cannot keep the committee saturated after the overload. |

A floor of 2,048 under the send buffer was rejected too. It spared most refusals after a simulated stall, but left their latency as it was, and cost a slow committee 20% of its goodput.

Explicit credits from the leader were not built. They need a message to each throttled member at each tick and a second limit for each payer, and would not reach a client.

## Results

Simulated with the same committee, whose capacity there is about 4,850/s, at 20,000/s for 17 s. One figure for each seed. These runs precede the committee's own takeovers.

| Build, each adding to the previous | Settled per second | p99 from 5 s after the overload |
|---|---|---|
| The new queue and the send buffer | 3,451 | 1.5 s |
| And a route that ignores late acknowledgements (rejected) | 3,267 | 1.5 s |
| One window for each flow, and few flows | 4,243 | Over 30 s |
| The chosen window | 4,630, 4,356, 4,252 | 2.5, **3.8**, 3.0 s |

With the committee's takeovers and all changes above, for 21 s and seeds 1-4: 4,424, 4,507, 4,527 and 4,281/s, and then a p99 of 2.1, 2.1, **5.3** and 2.2 s. That committee sustains 4,600/s
across its handovers, so this is 93-98%. In the slow seed a reshuffle and two takeovers followed the overload.
Since only refusals close the window, it is 4,214, 4,406, 4,581 and 4,253/s (92-99%), and 3.0, 3.0, 2.2 and **3.6** s.

Measured on real processes, once each, with the generator on the same 4 cores. Other changes of the ledger landed between the rows.

| Build | Settled per second, by 5 s of the overload | p99 from 5 s after it |
|---|---|---|
| 7f7894a | 1,556, 1,396, 1,612, 845, 2,142 | **37 s** |
| The new queue | 2,297, 2,159, 2,398, 2,571, 4,250 | 1.8 s |
| The send buffer | 2,598, 3,064, 5,290, 4,842, 4,315 | 1.6 s |
| The client's window | 3,983, 6,449, 7,042, 6,927, 9,423 | **5.1 s** |
| Expiring transfers last | 2,623, 6,638, 6,363, 5,122, 6,328 | 2.6 s |
| Only refusals close the window | 4,849, 5,914, 7,694, 6,903, 7,486 | 2.3 s |

The first seconds of a step are lost: the window is open until the first refusal, so that a legitimate step waits for no slow start.

## Single calls

Independent wallets share no window. Two more mechanisms hold them back.

**Intake.** A node that spends its CPU on HTTP starves its own votes and proofs, and a refusal costs most of a call. So connections stop reading while a loop has
been busy for 50 ms and 32 calls, as a kernel avoids receive livelock. Measured once each with `bench --mode wallet` at 5,000/s on 7 machines of 0.15 cores, which carry 1,800/s:

| | Settled in each second, from the third |
|---|---|
| Without an intake, two runs | 0, 1,158, 131, 393, 393, 684, 260, 1,518; and 0, 0, 0, 0, 173, 104, 489, 540 |
| A timeout for each connection, two runs | 2,246, 2,136, 2,448, 2,070, 2,041, 1,613, 1,254, 2,591; and 1,778, 2,841, 3,136, 2,036, 1,030, 1,919, 3,603, 1,152 |
| **One queue for all connections** | 1,388, 2,206, 896, 348, 1,049, 2,063, 2,977, 2,779 |

The queue did worse here, with about 10 connections for each node. We chose it because separate timeouts admit 4 calls a second for each connection, which bounds nothing for thousands of wallets.
**At four times the capacity, single calls still collapse**, to about 400/s with either. Calls then wait in socket buffers until their clients give up. Refusing them instead
would take about 100 us each, which is more CPU than those nodes have left.

**The delay of a resend** grows with the node's ratio of refusals to commits, up to 2 s. With a constant delay, a backlog of 20 s would be refused 160 times for each commit, and now 13 times (computed).
It did not help a simulated batch client without any window, whose hedges alone overload the members: about 740/s of 4,850 with and without it. The simulator has no intake.
