# core5-4: invented credits evicted the archives

**Found by** an independent tester (a model), in d197c9fd, on 10 processes of which 2 were faulty.

**Symptom.** The faulty leaders proposed 435 MiB in 4 minutes, beside 40 transfers/s, and paid no fee. Nine archives reached their
limit of 128 MiB and pruned their oldest blocks, so 6 to 8 of 8 payments from five minutes earlier got no proof (measured, 3 runs).

**Cause.** Members cannot check a staged delivery. A leader filled a source's inbox quota with credits under a claim that the source's next
block refutes, and did so again in every block. The quota bounded the inbox, but not how often it was refilled.

**Fix.** For each source, a term may stage only two quotas more than it applies. An applied credit has paid a fee, so the free bytes
of a term are at most two full blocks, plus as many credits as the shard really receives. The leader and its voters run the same check.

- The count starts again with each term, so a faulty leader cannot limit its successor. A new attempt does not reset it.
- A faulty source that pushes two full quotas to an honest leader stops only its own stream's staging, and only until its real credits are applied.
  Pushes from a refuted term were already ignored.
- No hash covers the count, and `Execute` does not check it. So final blocks of d197c9fd stay valid. The limit
  [applies from version 5](bug-staging-limit-without-a-version.md). A member that starts from a snapshot counts less than the leader, and so refuses less.

**Not chosen.** A signature of the source's leader on each staged delivery would make a false one provable. It changes the block's encoding, and adds 39
signature checks to every block at 40 shards. Archives cannot omit dropped credits, because the payload's hash covers them.

**What remains.** A faulty leader can still add 2.6 MiB to each of its terms of 20 s, against 1.3 MiB in each block before (computed).

**Tests.** `TestS18TermStagesAtMostTwoQuotasMoreThanItApplies` fails without the fix. `TestS18ConfirmedCreditsNeverExhaustATermsStagingLimit` fails if confirmed credits are not counted.
