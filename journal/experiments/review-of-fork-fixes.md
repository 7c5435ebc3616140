# Review of the fork fixes and of the replaced tests

By an independent reviewer (a model), who wrote none of the changes. It covers root ids (0b710cba), openings (e47d3938), incarnations (13d00c7e),
copied chains (081ad3aa), and the tests that changed after a9a8d644.

## The consensus changes

I read each as a cheating fifth would, and for restarts, lagging nodes, new and closed shards, and migrated chains. That found no loss and no wrong answer.
It found two faults, which simulated tests confirm. I showed neither on real processes.

### Forged proofs without a penalty (fixed)

The transport throttles the sender of a forged certificate for a minute, because each costs a pairing check on the root loop. Since 081ad3aa, a failed proof
that names another opening returned no error, because an honest peer on another chain can send one. So any validator could cause a check with each message: 100 of 100 in
`TestForgedProofsOfAnotherOpeningCostOnePairingCheckPerMinute`. A peer now gets one such failure per minute, and a proof whose result would not be used is not verified.

Verifying no such proof is simpler, because the validator then asks for earlier closing blocks. I rejected it: a holder that no longer retains the epoch of the fork would never report the live chain.

### voided-conflicts (open)

An independent tester (a model) had this lead. Start notices accumulate for a whole incarnation and need no proof. In a root of 100, after 14 honest restarts at any earlier time,
20 faulty notices void a conflict that was signed just before them. After 13 restarts they do not, and the same restarts work only once
(`TestS13EarlierRestartsOfHonestMembersVoidNoConflict`, an expected failure). So a rolling restart of all members permits about five escapes (calculated). A fifth cannot fork by equivocating, and forgeries never escape.

| Rule | Objection |
|---|---|
| Notices expire | It is sound only after the 8 epochs in which a proof is valid. That needs an epoch in each record, and a rolling upgrade still opens the case. |
| End an incarnation only at a quorum of starts | A quorum with a faulty third and only a third of restarted members then records a penalty first |
| Count only the starts after the conflict | It closes the case, but a statement must then name the latest start. If each notice changes that name, cheaters repeat notices, and two shard proposals never conflict. |
| A member accepts the previous incarnation's proofs from after its own start | Leaders do not know who refuses, so such a proof fails run after run |
| Over a third of the root certifies that it has run since before the conflict | It seems sound, but is a new certificate. Not built. |

### Mutants

| Commits | Mutants | Survived | Now |
|---|---|---|---|
| The first three | 22 | The light client's check of a header's opening | Killed by a new test |
| 081ad3aa and my fix | 12, of which none had been listed | 8, among them both signature checks of another chain and the ancestor proof | Killed by four new tests |

The second row ran only the tests of lost chains and transitions, so another test might have killed a survivor.
Two remaining cases of [copied-lost-chain](../bugs/bug-copied-lost-chain.md#what-remains) now have expected-failure tests. The third, with reverted clocks, has none.

## Changed tests

I read every removed or changed line of the tests and scenarios. These were weaker:

| Test | Change | Result |
|---|---|---|
| `TestDamageLosesOnlyTheBlocksOfItsFile` | It no longer had blob files | Restored, except for a missing one. That now loses 160 of 160 blocks, not at most 40. Only an earlier network's store has blob files, and a repair copies none of its blocks anyway. |
| K18's bound | Raised from 6 to 6.5 to 7 MB | Restored to 6 MB |
| K15's bound | From 45% of one seed to a third of four | Kept. The seeds settle 38%, 57%, 49% and 45%. At a9a8d644 it required only one payment. |
| `TestWipedValidatorOfTheSecondChainRecoversBesideAHolderOfALostChain` | Its replacement with 5 validators wipes the holder first | Kept. The old set-up had no quorum, and the replacement with 9 leaves the holder running. |
| `TestNoReplayMakesAValidatorWithARevertedClockSignAConflict` | It requires no penalty, instead of no conflict | Kept, because the promise is about penalties |

## Ported reproduction scripts

I ran nine of the 27 ports on b671b9f, once each, and all nine report their bug; the four of gateways needed that build's message text. I only read the others, except as below.

| Script | Weakness | Result |
|---|---|---|
| late-outcome-waits-for-unrelated-committee | An order is valid for 60 s, not 30, so the outcome was not yet pruned after 146 s. The port tested nothing. | It now waits for a marker's `pruned`. With a longer load the build passes. |
| resumed-payment-stays-unknown, archive-gap-skips-former-owner | Not ported, and their waits were shorter still | They wait for a marker too |
| archive-starvation, gateway-stream-end, record-concurrent-empty, reused-id-pays-twice, deferred-rejections | They passed if the trigger failed | Reported; checks of the trigger were added |
| reused-id-pays-twice | A raw id is reused within 60 s, not after the pruning | **Weaker**, by the API's contract |
| outage-reported-as-pruned | The feed may end with `incomplete`, and is restarted | **Weaker** |
| ban-lost-in-migration | It needs a forgery. An equivocator's keys can join again after a move. | **Weaker** |
