# operator-18: a replay got a reverted shard leader banned

- **Found by** an independent tester (a model) of restores, on real processes.
- **Symptom.** Reverted followers counted as caught up on replayed blocks. A shard leader proposed its heights again, and was banned.
- **Cause.** A follower took a faulty collector's blocked result without a head check.
- **Fix.** That of [operator-15](bug-operator-15-next-root-skips-head-check.md).
- **Tests.** `TestS6FaultyCollectorsCannotSkipTheHeadCheck` and `TestS6NextRootCannotSkipTheHeadCheck` now check the height at which followers catch up too, and failed before.
