# load-7: a flood of inadmissible transfers gets weak honest leaders voted out (cause removed)

Read in the fix of [members-22](bug-members-22-equal-ids-depose-leaders.md), and reproduced on real processes with a variant of that tester's script.

**Symptom.** One of 7 members forwards bursts of 16,000 transfers, of which only every 900th is admissible. Honest leaders with 0.15 cores lose terms to `fault` votes.
All 420 honest payments of each run settled within 2.8 s. Trust stayed full in the five runs with the faster flood, for which it was checked.

**Cause.** A block beside a backlog must be full, so the leader works through the queue on its loop while each batch yields a transfer.
In a test, one block verified 7,168 signatures.

**Attempt.** [Hold such transfers unverified](bug-load-7-unverified-holding.patch), and verify one only once it becomes admissible. That meets the test's limit,
but did not remove the symptom, so it was dropped. Probably the admission checks and refusals alone stall so weak a leader; it was not profiled.

| Terms with at least 4 `fault` votes in 42 s, by run | Unchanged | Attempt |
|---|---|---|
| A burst every 250 ms | 2, 3 | 3, 2, 3 |
| A burst every second | 4, 2 | 1, 3 |
| Equal ids, every 250 ms | 0 | |
| Distinct ids that are all admissible, every 250 ms | 0 | |

**Rejected on paper.** A limit on the work of one block leaves honest transfers behind a block that is not full. That costs the leader its trust, as in cheaters-8, instead of its term.

**Fix.** The [new queue](../decisions/leader-queue.md) has that limit: a block looks up and verifies at most twice its size, and the second half goes to the other senders.
The script was not run again on real processes.

**Test.** `TestL4OneBlockDoesNotVerifyAWholeFloodOfInadmissibleTransfers`.
