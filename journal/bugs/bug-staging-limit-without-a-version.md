# The limit on staged credits refused an honest leader of the previous release

**Found by** an independent tester (a model), who read c8fb29ed before any release.

**Symptom.** Under version 4, a leader of d197c9fd stages every claim that fits the inbox. After a faulty source had pushed two full quotas that were then dropped, upgraded members refused that leader's
next block with staged credits of that source, and it would lose its term. Reproduced on the ledger, not on processes.

**Cause.** The [limit](bug-core5-4-invented-credits-evict-archives.md) was taken for local policy, because no final block depends on it. But a vote must not refuse what an honest leader of either release proposes.

**Fix.** The limit applies from version 5. **Cost.** A faulty leader can fill the archives as in d197c9fd until that version is active.

**Test.** `TestS26Version4HasNoStagingLimitForATerm` failed at its third block without the fix.

## Audit

I read the difference to d197c9fd of `ledger`, `rootchain`, `reputation`, `shardvote`, `simplex`, `schedule`, `protocol`, `trie`, `merkle` and `codec`. No other change of validity or state lacks its version.
These changes have none, and need none:

| Change | Why version 4 is unchanged |
|---|---|
| `Execute` bounds the slots of a block's changes | The retained changes are of concurrent moves, whose slots are disjoint |
| `isReportPending` omits a report of a replaced key | Only pools and the submitter call `Filter` |
| `IsTooWeak` takes the latest measurement | The one rule that used it, `listUnawaitedSeats`, keeps the old condition |
| A conflict may name two incarnations | Version 4 keeps no end marker, so both must be the current one |
| A snapshot holds the digest that its staged entries continue | It differs only where d197c9fd wrote a chunk that does not load |
| A witness is coded by its parts | A block permits only the values 0 and 1, as before |
| `PaddingBits` | It affects only the speed of lookups |
