# limits10-3: a leader censors a busy seller's captures until the holds are released

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** One leader of five validators ignored four captures for over 25 s and kept its term. All four holds were released (L3, S30). The seller sent 40 other payments a second.
- **Cause.** Members exempted every transfer of a signer that had any transfer in a recent large block, because an honest leader limits a busy payer's share. Nothing checked that the leader had a queue.
  The exemptions for heavy transfers and for a throttled shard had the same mistake.
- **Fix.** An honest leader reports a queue in every block until it takes a waiting transfer, and such a block takes no grace step. So one block without that report ends all three exemptions for the transfers that
  were sent 2 s before it, whatever later blocks claim. A leader can keep an exemption or release holds, but not both. No block rule changes.
- **Result.** In three trials of the tester's script on one cluster, the leader lost its term, the captures took 1.9-5.3 s, and none of 12 holds was released (measured).

## Other ways to omit a capture

| Way | Fix |
|---|---|
| The leader refuses it beside the seller's payments | A refusal is exempt only at a block with a queue. Each second, a member also follows one refused capture without its client. |
| The member's backoff after a refusal drops the copy by which it checks that refusal | The backoff drops no own copy, and no copy of a capture |
| The leader refuses other transfers, so that members refuse the capture unseen | For 5 s after a block without a queue, the backoff excludes captures |
| Near capacity each member waits 3.75 s, and a quorum needed three such waits | A late capture goes to all members at once, and copies of captures last 30 s instead of 6 s |
| Other payers' witnesses close a member's proof window for a capture with 13-16 small payees. No cheater is needed. | A signer's captures have a window of their own |

## Tried and dropped

A transfer was exempt only while recent blocks held one that the same member had sent at most 2 s after it. That would also catch a leader that claims a queue.
But a payer can send the same transfers to all members in different orders. Copies then use up a flow's turns, so its first transfer waits for seconds.
In `TestL4PayerThatArrangesItsFloodCausesNoTimeoutVote`, 5 of 12 members voted against an honest leader, and none under the old or the final rule (simulated, one seed).

## Cost

A late capture costs one forward of each member, at most once a second for each member that finds one. Refused captures cost signature checks until the leader has reported a queue for 5 s.

## What remains

- A leader that claims a queue in every block can omit a busy signer's transfers for its term. They expire unpaid, and no hold is released meanwhile.
- Near capacity, replacing the leader takes 10.3-10.8 s (simulated), against at least 15 s from a hold's expiry to its release. A leader that omits its claim only in the four blocks with grace steps gains up to 5 s more (computed).
  The limit also grows after consecutive late terms. So a capture that is first sent at the expiry or later can still lose the race.
- A member follows only a sample of refused captures, and its send buffer and its proof budget can refuse one while the leader reports no queue.

## Tests

`TestL3LeaderThatOmitsTheCaptureOfABusySellerLosesItsTerm`, `TestS30RefusalOfAPaymentExcludesNoCapture` and `TestS30ProofsOfPaymentsExcludeNoCapture` fail without the fix.
`TestS30OneBlockWithoutAQueueEndsTheExemptionsOfOlderTransfers` covers a claim in all blocks but one.
