# Review of the rebuilt core

## Problem

The root engine, terms, dissemination and admission were replaced at once. The review asked of each rule what a
cheating fifth would do with it. It read those packages, but not staged credits or the archive.

It found no fork, no false acknowledgement and no message that crashes a validator. The behavior `mutate-messages`
alters one field of each message and of signed blocks. It stopped no validator in 600 simulated networks
(`go test ./internal/lab/adversary -run Mutated -mutation-seeds 600`).

## Faults that were fixed

Check counts are measured in the named tests. Stall times follow from the rules, and were not simulated at scale.

| Attack | Effect | Fix | Test |
|---|---|---|---|
| 80 of 400 members send invalid votes | 511 pairing checks for every certificate | A collector ignores such a sender from then on | `TestL4InvalidVotersCostChecksOnlyOnce` |
| 120 of 600 validators submit forged headers or votes | 121 and 118 checks before a leader's block | Failed checks are limited between final blocks; the shard that has waited longest goes first | `TestL4Forged...` |
| Each member sends 10 forged certificates a second | 800 checks a second on every root member (computed) | One forged certificate throttles its sender for a minute | `TestOneForgedCertificateThrottlesItsSender` |
| Forged operations reach each leader first | No proof, join or key dealing is ever recorded | Each block starts at another sender | `TestS13ForgedProofsDoNotHideAValidOne` |
| A successor builds on a block that is not the closing one | Certified blocks that cannot become final stall the shard for 8 s | Members refuse the block | `TestS1TermStartsOnlyWhereItsPredecessorEnds` |
| A root leader advances the clock by 4 s | It skips a nominee, fails a handover or closes a sample early | Those deadlines also count runs | `Test...OneRootLeaderCannot...` |
| Only colluders sign a resignation | They are favored as live: 49% of replacements for 20% of candidates (computed) | Those signers are no evidence | `TestL4ResigningLeaderCannotChooseItsReplacement` |
| A leader signs false send times | Members pause the next leader's blocks for 15 s | A pause concerns one origin | `TestRecipientWithAGrowingQueueIsOmitted` |
| Other committees forward to a leader | They outnumber the members in its signature queue | Only members may forward | `TestL4LeaderSpendsNothingOnForwardsFromOtherCommittees` |

A stalled committee also kept its term for 10 s after each reshuffle, which failed a test of key renewal. That term now ends at once.

Clearing the invalid voters in each epoch was rejected on paper: a root leader collects about once in a short epoch,
so it would pay in full every time. The price is that a validator which once signs wrongly is ignored by that
collector until the collector restarts.

## What remains

- Each collector still pays once for each invalid voter, so a root leader can lose one view after its start.
- While 800 validators forge operations, a valid one waits about 25 s (computed). That exceeds the window for key
  complaints, so a key generation can fail and repeat.
- Two faulty root leaders in a row can still skip a nominee.
- A faulty leader can resign in favor of a faulty standby. With whole terms for standbys, attackers that are 40% of the
  candidates led about 52% of the time, and 29% led 37% (computed). A standby now [only completes the failed term](leader-recovery.md#standbys-changes-l2).
- A quorum that has lost both data and epoch markers signs a poll of epoch 0 for any collector, so a faulty one can
  start a second chain. Such a quorum is outside the assumptions.

## Changed fault tests

Tests that exist in v0.1.0 were compared by their numbers, durations and assertions, and deleted ones by name.

| Change | Verdict |
|---|---|
| `TestTrafficIsLinearAndPaced`: 13 messages per block, was 5 | Follows from three collectors. The bound was derived from a production constant, and is a literal again. |
| `TestSilentRelaysCostNoView` | Kept. Only the case without any relay may lose a view, and v0.1.0 had no such case. |
| `TestRootStallExpiresNothing` ran one block less | Restored; the last block compares exported fields. |
| `TestClockJumpDoesNotKeepTransfersForever`, and the stream limit | Deleted although the behavior remains. Restored. |
| `TestRootLeadersThatNeverProposeLeaveTheSchedule` | Root exclusions are gone, but so was its latency limit. It returns at 1.5 s, was 1 s: the slowest payment now takes 1.26 s. |
| `TestS9CreditOfDroppedBlockIsNeverFinal` | Its last transfer now comes from a member, because leaders ignore other senders. |
| `min_settled_share` became `invisible_reshuffles` | Follows the new definition. No other scenario was eased. |
