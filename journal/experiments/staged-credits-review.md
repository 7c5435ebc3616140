# Independent review of staged credits and archived outcomes

## Problem

[Staged credits](../decisions/staged-credits.md) changed what proves `settled`, and the [archive](../decisions/history-archive.md) added a second proof of
`expired`. The exhaustive model covers one stream's rules, but no encoding, pool, buffer or client. This review read those, and
extended the history checker to what `settled` promises.

It found no way to mint, lose or double a credit, to prove a false `settled` or balance, or to reject a covered payment. It found two
false proofs of `expired`, and eight ways to stall or crash honest parties. Each had a failing test before its fix.

## Faults

| Fault | Effect | Fix | Test |
|---|---|---|---|
| `AwaitOutcome` and the TypeScript client did not check the transfer's network. | After a migration, one lying node proves a paid transfer `expired` with a genuine proof of absence, and the payer pays again. | The outcome is unknown. | `TestTransferOfAnotherNetworkIsNeverExpired` |
| Clients bounded a retired committee's root time, but not the block times under it. | The keys of a committee that retired before a payment can prove it `expired`. That breaks a stated assumption, but needed only one lying holder besides. | A block time is at most its root block's. | `TestS10RetiredCommitteeProvesNoBlockTimeAfterItsEpoch` |
| A certificate does not cover its header's claims, and only the building of a root block checked them. | A shard leader submits a header that no root leader can record, and each one is accused of omitting it. | It does not decode. | `TestSubmissionWithAlteredClaimsIsRefused` |
| An accusation took its header from a cache that also holds compressed claims. | An honest accuser sends such a header too. | It takes only the certificate. | `TestOverdueHeaderFromAnAbandonedProposalKeepsItsListedClaims` |
| Root candidates were deduplicated by pointer, but each sender's copy has its own. | 120 copies of one header keep all other shards out of a root block. | By block. | `TestCopiesOfOneHeaderDisplaceNoOtherShard` |
| A leader kept any delivery of a stream that had advanced, and did not pull while it held one. | A source feeds one true batch per block beside a forged one. The stream falls behind, which members blame on the destination's leader. | It keeps only what verifies. | `TestForgedPushSuppressesNoPullWhileTheStreamAdvances` |
| A source could refill its quota with invented credits in every round. | They are free, and take the block's credit limit from honest sources. | No staging for a term with a refuted claim. | `TestLeaderStagesNoPushOfATermWithARefutedClaim` |
| The hash of a stream's entries took the position of its digest. | A snapshot chunk without the entries verifies, and then fails the whole import with no sender to blame. | A separate field. | `TestStreamChunkCannotReplaceItsEntriesWithTheirHash` |
| The Go client indexed a segment by height before verifying its finality. | A holder crashes a client or gateway. | The heights must match the block count. | `TestSegmentNeedsConsecutiveHeights` |
| A repeated claim takes 1 byte in a root block, and 56 in memory. | One message decodes to about 450 MB (computed). | At most 262,144 claims. | `TestRepeatedClaimsExpandNoFurtherThanAPlainMessage` |

The tests show each mechanism in isolation; the effects on a network are reasoned. Three of the faults lie between two changes that
were each right alone: claims beside the header, and the root's detection of omissions.

The two fixes to the leader's buffer gain nothing against the existing adversary, whose false pushes are as small as true ones. Simulated at
10 x 15 and 3,000/s, the worst p99 is 1.20 s before and after, and 1.99 s before and after with 20% of `push-false-credits`.

## The changed rules

- **S18: sound, and both new clauses are needed.** The root confirms the source's whole `Sent`, so a claim must cover exactly what the inbox holds.
- **S21: sound, and simpler than the plan.** A block drops an entry only at a root state that has not confirmed it, and in which its claim is neither
  retained nor recordable. No later state can then confirm it. So the confirmed position never passes what the head holds, also after a forced term end.
- **S22: sound.** The tree binds the bucket count, and the old owner's head keeps exporting a slot until it applies the move, so `MovedSlots` has no gap.
- **S23: sound.** Ignoring fees and prices defers a superset of the rejections. A spend sent after `settled` is in a descendant of the holding block, whatever its root height.
- **S24: sound.** The seal waits for applied cursors. The new owner applies slot changes before resolutions, and until then the slot is frozen in both shards.

An export takes credits from the outboxes above the destinations' applied cursors and ignores inboxes, so each arrives once. The archive's
search cannot miss a period in another shard: a slot returns only through import blocks, which show the slot version in between.

## Left as they are

- A payee whose only credit is staged still counts as new, so a small payment to it from its own shard costs the account price. Counting it would let invented entries waive the price.
- A cheating leader can put a full inbox into one bucket, which makes those payees' balance proofs about 1.5 MB (computed) until the claims fail.
- A lagging entry node can answer `refused` to the first spend from a new account. That is no proven status, and clients retry it.

## Checking `settled`

A *spend chain* passes nearly its whole balance on in a batch of one to four payments, at the moment that its credit is settled. Another
client reads the payee until the proof reaches that root height. Neither sends the credit's tokens. The checker turns every `settled` of every
client into a position of its stream, by root height and by time, and compares each read and each rejection with it.

Measured on 40 processes with a fee and an account price, one run each:

| Run | Spends | Batches | Result |
|---|---|---|---|
| `settled-cheating-leaders` | 7,931 | 5,925 | No violation |
| `settled-kill-payer` | 7,914 | 5,950 | No violation. The credit was read and spent 0.74 s and 0.46 s after the two kills. |
| Planted: the client reports `settled` at the commit | 1,225 | 913 | 2,154 violations of `settled`, and 4,715 of P4 |
| Planted: no S23 | 1,635 | 1,230 | **Not detected** |
| The same, with leaders that build on stale root states | 4,062 | 3,058 | 59 rejected spends detected |

The wrong guess was that leaders who invent credits exercise S23. A leader learns of a root block before a client's spend can reach it, so
only one that ignores that block sees a settled credit as undecided. The scenario now includes that behavior, `stale-root-height`.

`salvora-lab check` takes about 2.5 kB and 70 us per transfer (measured at 40 shards, on 1.8 million transfers).
