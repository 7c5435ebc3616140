# payouts11-6: after a void and a move, `CaptureAll` reports collected charges as unknown (open)

- **Found by** an independent tester (a model) of the fix for [operator10-3](bug-operator10-3-captures-undone-by-a-rollback.md), on real processes, in both languages. That fix caused it.
- **Symptom.** `CaptureAll` succeeded, the seller ran `hold void`, and the network moved without a rollback. `CaptureAll` then returned `ErrCollectionUnknown` for the collected 50. No money is lost.
- **Cause.** The ledger keeps nothing of a closed hold. A void by another program and a rollback of the open therefore give the seller the same record and the same proof of absence.
- **Not undone.** Without that rule, `CaptureAll` succeeds for captures that a rollback has undone, which is worse than a needless "unknown".
- **Rejected, by reading.** A read of every hold in each `CaptureAll` costs one read for each idle hold, and still misses a void after the last call.
- **Left to try.** Record the root block that proved a capture, and check that the move has continued its chain, as an order's journal does. That would also fix `rollback-of-a-closed-hold`.
  The TypeScript client knows no predecessors of its network, so it needs them first.
- **Test.** `TestVoidBeforeAMoveKeepsTheCapturesProved` is expected to fail.
