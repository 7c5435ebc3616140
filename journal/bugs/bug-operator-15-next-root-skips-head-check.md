# operator-15: the next root of a reverted network skipped the head check

- **Found by** an independent tester (a model) of the root, on real processes.
- **Symptom.** One faulty collector made a reverted network finalize a second chain, although a holder answered within the head check. A settled payment was lost.
- **Cause.** A follower took a blocked result without a check of its own. The collector sent one, and replayed the epoch's closing block. The next root counted as caught up, and voted without a poll.
- **Fix.** A follower holds a blocked result for the head checkers, as a member does. They connect to every validator anyway.
- **Failed first.** Polling again in the next epoch unless the closing block's timestamp was recent: [operator-17](bug-operator-17-reverted-clock.md) and [operator-18](bug-operator-18-replay-bans-shard-leader.md).
- **Cost.** In a halt, each checker answers every validator instead of every member. That was not measured on a large network. A follower can wait 0.5 s longer.
- **Test.** `TestS6NextRootCannotSkipTheHeadCheck` forks without the fix.
