# Members voted *withholding* for refusals that the rules require

Suspected by an independent tester (a model) that read the fix of members-12, and reproduced with whole validators on the simulated clock.

**Symptom.** No validator was faulty, and a shard's credit backlog was near its limit, which the test lowers. Members voted that a leader withheld
transfers in 8 of the 9 runs in which a leader refused any. Up to four honest validators were excluded within 6 s.

**Cause.** The shard was busy for single root blocks. The leader had to refuse the payments to it that arrived then. A member checked each refusal
500 ms later, by the root state of the next block, in which the payment was admissible again. N47's fix had covered only transfers that await a credit.

The suspected cause was that a refusal skips the check of the root height. That check shows that the leader had the transfer, which a refusal shows too.
A single change from busy to free caused no vote in 28 runs, with the root's messages to the leader delayed by 400-1,075 ms.

**Fix.** One rule replaces the exemption for credits: a transfer is not passed over if it was inadmissible after any of the last 6 blocks, with any root state that
the leader can have had then. It also covers frozen slots, a full outbox and a `valid_until` that was too far ahead. None of the 9 runs has a withholding vote now.

**Cost.** A leader can omit a payment for 6 blocks after its payee's shard was busy, and so for as long as that shard is busy that often.
A member makes one more admission check for each recent root block, for each of the at most 5 omitted transfers that it judges.

**Test.** `TestL3RefusalsForAnIntermittentlyBusyShardCauseNoVoteAgainstTheLeader` fails without the fix.
