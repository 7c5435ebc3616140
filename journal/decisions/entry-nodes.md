# Choice of entry nodes, failover and backlogs

## Problem

The client sent each committee's load to three random members of the faster half, and resent every transfer after
1.5 s. With `mixed` hardware, those members can have 10 or 50 Mbit/s of upload. At 9,000 transfers/s, their answers
alone took 35 Mbit/s (calculated from 487 bytes each).

## Smaller answers

| Change | Effect |
|---|---|
| A path omits the siblings that the message's previous path determines | One sibling for each transfer of an adjacent run, instead of 11 for a block of 2,048 (calculated) |
| An event omits a body hash that its outcome repeats | 34 bytes |
| Streams end at `committed`, and the client polls the heads once | No `settled` event, and no copy of each head on each stream |

Together they cut 487 bytes to 124 (measured with `go test ./client -run NONE -bench Submit -benchtime 100000x`, commit
`aad1b67`). A multi-leaf proof would save about one more hash. It was not built: truncated paths keep one proof type
inside the node, and change only the API's encoder.

## Choice of members

| Question | Chosen | Not built, and why |
|---|---|---|
| Ranking | Committed capacity plus the time of a probe with a large answer | Capacity alone: it is unknown in the first epochs |
| Comparing members under load | The delay from the first report of a final height to this member's | Commit latency: the committee's own variation hides the member's |
| A silent member | Overtaken by later transfers through other members, as in TCP's time-based loss detection | Heartbeats: they miss a member that drops transfers |
| A new member | One transfer at a time, until it proves one | A full share: one new member in five may be an attacker |
| Sending to the leader | Like any member | Only to the leader: it saves a hop, but loads the busiest member, and `wan` adds no client delay, so the measured gain would be too large |

In a run with 20% `rack` machines, they took 86% of the transfers, and `desktop` machines nearly all the rest.

## What failed

A temporary count of each second's attempts by member showed these faults, on virtual machines with `mixed` and `wan`.

1. **Resending during a stall.** While a silent leader was replaced, every transfer went to a second and a third
   member. The drain reordered them, so the best members looked overtaken and were dropped. Now one transfer a round
   tests another node (`1c76006`).
2. **Fewest in flight** sent nearly all load to a member that answered `busy`. Refusals now count as load.
3. **State proofs.** A resent transfer that had committed, and each expiry, cost a state proof: 4,159 bytes for an
   absence among 300,000 outcomes (measured). A burst of 4,096 is 2.7 s of a desktop's uplink. In one overloaded run,
   3,037 outcomes were pruned before the client learned them. Members now prove recent outcomes from their blocks,
   and the client downloads the replay table, at 64 bytes an outcome, once 1,024 transfers have lapsed (`0d701a4`). An
   overload then ended with 471,722 proven expiries and none unresolved.
4. **No limit on first attempts.** Members that were too slow even to refuse kept getting the full load. A congestion
   window now closes during a stall (`609f7a0`). Slow start was not built, because it would delay every load's first seconds.
5. **Newest first** suits an overload, but lengthens the tail after a short outage. The backlog is now first in, first
   out until it is 10 s old (`04efe57`).

Measured for each commit by itself, on throttled local processes on a busy 32-core machine, three runs each:

| Commit | Test | Before | After |
|---|---|---|---|
| `609f7a0` | Settled of 240,000; 2 x 8 validators with 0.15 cores, 8,000/s, validity 10 s | 38,635; 25,458; 18,064 | 79,899; 44,648; 42,641 |
| `04efe57` | Worst second's p99; 2 x 7 with 0.4 cores, 5,000/s, one committee paused for 4 s | 6.5; 6.2; 6.0 s | 5.0; 5.6; 5.4 s |
| `04efe57` | The first test, one run | 79,632 | 69,250 |

With `04efe57`, p99 stays at 3 s or above for one second longer, because new transfers wait behind old ones.

## Faults under load

Measured with `mixed`, `wan`, 250 ms rounds and 20 s epochs on 8-core virtual machines; one run each. Every transfer
settled. Consensus changed between these commits too, so the rows do not isolate the client.

| Commit | Network, rate | Fault | Worst second's settle p99 | Seconds above 3 s |
|---|---|---|---|---|
| `818bccb` | 4 x 25, 4,000/s | 20% silent, a leader among them | 23.0 s | Most of the remaining 50 |
| `e80c9c9` | 4 x 25, 4,000/s | 20% silent, no term lost | 5.3 s | 3 |
| `e80c9c9` | 4 x 25, 4,000/s | 10% killed | 5.4 s | 7 |
| `b3827dc` | 2 x 50, 14,000/s | 20% lie to clients | 3.1 s | 1 |

Outside the faults, the commit p99 of most 10 s windows was 1.2 to 1.4 s at 4 x 25, and 1.4 to 1.6 s at 2 x 50. It was
up to 1.7 s with 20% silent. Two slow periods had no fault: 4.5 s under a `home` leader, and 5.4 s in the first seconds
at 14,000/s.
