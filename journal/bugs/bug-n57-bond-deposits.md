# N57: a stalled committee blocked bond deposits

Found by an independent tester (a model) of the ledger. A deposit was `busy` while the committee to which the bond address
hashes was stalled (`deposit-busy-for-unrelated-committee.py`). Admission, validation and the check for frozen slots took that
address for a payee, although a deposit credits no shard. All three now skip it, at no cost.
Test: `TestDepositIgnoresTheShardAndSlotOfTheBondAddress`.

## N57: an archived payment waits for an unrelated committee

Found by an independent tester (a model). It stayed `committed`.

**Cause.** Its tokens named every shard.

**Fix.** They name the payees' proven owners, at the positions of the executing block. After a slot move that costs one read for each payee's slot.

**Test.** `TestArchivedPaymentSettlesWhileAnUnrelatedCommitteeIsStalled` fails on b671b9f.
