# K12: A leader queued more than 16,384 payments

Known from the scenario `slow-hot-committee`, in which a leader queued 25,632 payments, and 37,634 on one machine.

**Cause.** The queue's only limits were multiples of the estimated capacity, and a quota of 131,072. That estimate grows throughout
a stall by design, and starts from scores that a committee which has just become slow no longer deserves.

**Fix.** At each tick, before it answers its senders, the leader refuses what exceeds two full blocks. It takes that from the
heaviest senders, and of each sender the newest transfers of the heaviest payers. Refusing arrivals at a full queue was rejected:
one flood would then shut out everybody else. So was a rule that keeps space free, which would halve the queue of a single busy payer.

**Result.** The unchanged scenario passed on one machine of 32 cores (one run), with a peak queue of 16,106 and a repair after 40 s.
5,099 of its 450,000 transfers expired during the repair, which is [K15](bug-k15-committee-falls-behind.md). `overload` kept its rate.
The `drain-*` and `payer-burst` scenarios, for which the queue had been deepened, were not run again.

**Cost.** The backlog of a long stall waits in the clients, which get `busy`. At 8,000 payments/s the queue lasts 2 s instead of 8 s.

**Tests.** `TestQueueHoldsAtMostTwoFullBlocks`, `TestFullQueueRefusesOnlyTheHeaviestPayerOfTheHeaviestSender` and
`TestStalledQueueIsBoundedForManyPayersAndLargeTransfers` fail without the fix.

`TestFloodingPayerDelaysNoOtherPayer` required that 17,408 payments be admitted, and now requires the new bound. Its check that other
payers are in the first block is unchanged. An independent tester (a model) found it weaker, because it no longer checks the payer's half of the
backlog. `TestFloodingPayerGetsHalfOfASlowLeadersBacklog` has every assertion of the old test, at half the capacity, where they fit the bound.
