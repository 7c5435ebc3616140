# Confirm, then sign

## The problem

A restarted member had two ways to vote again. With a *blocked* poll result it ran the [head poll](head-poll.md). While views advanced, no position could be signed, so it took a partial result
and asked every validator directly, without the two thirds. Two partitioned members and a faulty one that replayed the lost chain thereby forked a reverted root, although a third of the seats held the lost blocks (K31).

The two thirds could not simply be added. A member cannot dial outbound-only validators, so a fifth that votes but signs no poll would have kept restarted members out for good.

## The rule

A member signs no root poll, and does not resume from its log, until it is *confirmed*. It is confirmed by a final block above a view that a quorum of confirmed members has signed, or by the head poll.
By induction, every poll result rests on members that hold every final block, so whoever receives one needs no further check.

The head poll now works whether the chain runs or not:

| Change | Why |
|---|---|
| Each validator signs its own position, and the vote counts once the requester has reached it | No common position has to stand still. A result has one aggregate for each position, at most 16. |
| The collector of a running chain first requests a root poll for a nonce of its own, and asks everybody only after 4 root timeouts without a result. It waits for one first: immediate probes took the leaders' rate-limited polls from the restarted validator itself | A fifth cannot make 17 leaders dial every validator, unless another 13% are offline or unconfirmed. |
| A relay that a collector has queried tells the outbound-only validators that renew a lease at it | They dial the collectors only in a stall otherwise. |
| The 30 s for the collectors count from the two thirds | A member that starts alone would have used them up before any collector runs. |
| A poll keeps its collectors across epochs | With epochs under 30 s, the wait would never end. |

Partial results, the position search, the second check of blocked results and the rule on views without notarizations are gone. Followers request no head poll, unless they are in the next root.

**A cheating fifth** can sign no poll and no head vote, which keeps the restarted members out for about 37 s while the chain runs. A faulty collector gets one signature of each validator in four rounds,
and can keep the outbound-only validators connected to the collectors.

| Rejected on paper | Why |
|---|---|
| A final block that contains the nonce | The fifth can vote only for its own leaders' blocks, which omit it. It also changes the header. |
| An honest member attests that a block's timestamp follows the nonce | It trusts a clock, and fillers have no current timestamps. |
| Two thirds of the seats with a peer address | It protects no outbound-only holders. |
| The collector picks a bound ahead of the chain | A halt below the bound needs a second poll. |
| Skip the waits if 53% of the root has run without interruption | That assumes at most a fifth of the *root* lies, which half of the samples exceed. A bound as safe as the collectors' needs 60%, and a quorum is 67%. |

## A confirmation that led to no block

The first version never revisited a confirmation, which brought back [the early head check](../bugs/bug-root-5-early-head-check.md). An independent reviewer (a model) restored that test's original body:
every member is confirmed while the holder is down, and dropped poll votes keep the root halted until the holder is back. It forked in 6 of 6 runs.

| Rule | Why |
|---|---|
| The head poll stays open until the member has caught up | The collectors keep querying absent validators, and pass on their proofs. Alone, this still forked: the root resumed before the holder's first answer. |
| The collector of a root poll drops its result if its own confirmation is over 2 s old, and repeats the wait with a new nonce, once | The check follows the quorum again. It keeps the earlier votes, so it costs nothing if every validator has voted, and otherwise at most 30 s. |
| A final block after the confirmed position that is older than the poll revokes the confirmation | Its holder may have more, so a new poll must wait for it. A reverted clock hides this. |

An expiry was rejected on paper: the root can resume in any period of validity, and cheaters could keep those of a quorum from overlapping. A recheck by the recipients would miss the followers, which count any result.
A faulty collector could skip that recheck, so [the members now make it](restart-recheck.md).
