# scale4-1, the return: a member that was cut off votes again only after 13-24 s

**Found by** an independent tester (a model) on 1,000 validators, and traced on real processes.

**How it showed.** Payments stayed slow for 50 s after a partition had healed, and movers replayed 180 blocks after their download (measured).

**Causes.** Few members served the checkpoint, and it was up to an epoch old. An old root state or a late epoch switch could select an even older one.
The member then counted its replayed blocks as missed votes, and asked the leader to omit it.

**Fix.** Members serve [recent states](../decisions/state-sync.md#recent-states). Replayed blocks are no missed votes, and a member ends its pause.
[member-return.md](../experiments/member-return.md) has the figures, the failed trials and what remains.

**Cost.** A loaded member keeps two more states, which share most of their memory.

**Tests.** `recent_test.go` and `return_test.go` of `statesync`, `TestBlocksOfACatchUpAreNoMissedVotes` and `TestRecipientThatHasCaughtUpGetsTheNextMessage`.
