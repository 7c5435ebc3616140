# operator-15: the next root of a reverted network skipped the head check

- **Found by** an independent tester (a model) of the root, on real processes.
- **Symptom.** One faulty collector made a reverted network finalize a second chain, although a holder answered within the head check. A settled payment was lost.
- **Cause.** A follower takes a blocked result without a check of its own. The collector sent one, and replayed the epoch's closing block. The next root counted as caught up, and voted without a poll.
- **Fix.** Such a validator polls again in the next epoch, unless the closing block's timestamp is over 2 s after its start.
- **Cost.** If an epoch closes within 2 s of a whole network's restart, the new members abstain as after a restart, and a root of mostly new members needs another head check.
- **Limit.** As in [the fix for replayed blocks](bug-root-4-replayed-blocks-skip-head-check.md), the clocks must not be behind by more than the downtime. The follower still counts as caught up too early.
- **Test.** `TestS6NextRootCannotSkipTheHeadCheck` forks without the fix.
