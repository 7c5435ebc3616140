# A leader with a slow downlink keeps a long term (open)

**Found by** an independent tester (a model), as a lead. Version 4 has the same blind spot, but replaces every leader after 20 s.

**How it shows.** A leader's downlink falls below one payer's load after its capacity was measured.

| Case | Result |
|---|---|
| The tester's script: 4 processes, 4.2 Mbit/s, 5,000/s, two runs on a busy machine (measured) | Members voted it out after about 28 s and within 10 s. The p99 was 24 and 6.7 s, and nothing expired. |
| 4 validators, 6 Mbit/s, 5,000/s (simulated) | It carried about 72% of the load. It kept its term for 13 s in six seeds of six, and for 25 s in two of four. |
| 7 validators, 1.5-3.1 Mbit/s, 2,000/s, one seed for each of four limits (simulated) | Voted out within 17 s |

**Cause.** Members do not count the wait of a payer that blocks serve at two thirds of the shard's highest rate in the term. Their send buffers refuse the rest, and the client keeps it.

**Considered, and not kept.**

| Option | Why not |
|---|---|
| The root shortens a term whose head reports refusals, an empty queue and slow certificates. The traces show that combination. | It reads one validator's claim, which L1 forbids. Written, but not run. |
| After a `TermDuration`, members exempt a served payer only near the measured capacity | One payer could then end the term of every leader that is the limit (by reading). |
| The leader resigns on that combination | Not built. It needs no rule of the root, and is the next thing to try. It must not let one member's false count of refusals end terms in a loaded committee. |
| Undo long terms | They lower the p99 under attack and after overloads, which are more common than a leader in this narrow range. |

**Test.** `TestLeaderWithASlowDownlinkKeepsNoLongTerm`, expected to fail.
