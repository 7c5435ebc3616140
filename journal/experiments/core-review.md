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
  candidates led about 52% of the time, and 29% led 37% (computed). A standby now [only completes the failed term](../decisions/leader-recovery.md#standbys-changes-l2).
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

## Second review: long root runs, kernels and queues

This review covers the commits after 356a5ea. It found no fork, no false acknowledgement and no panic on a peer's input.

### Faults that were fixed

Each test failed before its fix.

| Cause | Effect | Fix | Test |
|---|---|---|---|
| A shard leader gives its resignation only to faulty monitors | They end every honest root run after one block | A reported certificate needs a quorum of members | `TestL4WithheldResignationEndsNoRootRun` |
| A leader compresses 8 MiB of zeros | Every member allocates and decodes 8 MiB for a few bytes, again at each reminder | A payload expands at most 4 times; an honest origin pads | `TestPayloadExpandsByABoundedFactor` |
| A leader withholds 18 blocks from the members that are not candidates | They decline the next leader's proposals too, and only final blocks end that | The verdict holds for one term | `TestL4StarvedMemberDeclinesNoProposalOfTheNextLeader` |
| A root member restarts | It abstains for 17-32 views, was 5-8 | 5-20 views while blocks become final | `TestS6DoubleSigningByAccident`, with its original limit |
| Large runs of the replay table no longer merge | `migrate` replays format 1 with the same trie, so its roots differ once a slot has over 65,536 entries | Format 1 keeps its merge rule | `TestReplayRootsOfABusyPayerAreThoseOfFormat1` |

The third fix makes a slow member try 18 blocks in each term. Its cost at the peak rate was not measured.

### The lower horizon (changes S6)

A poll of view V shows that no certificate above V+1 existed before the restart. Let R be the run of V+1. An earlier process
can have left R in two ways: by a notarization of R's last view, or by a nullification of a view of R up to V+1.
Such a nullification covers the rest of R, and no nullification covers a finalized view. So a finalization of a view F
with V < F, at least 4 views before the end of R, rules out both, and the horizon becomes the end of R.
Without that finalization, as after a restart of all members, the horizon stays one run later.
The 4 views keep the time that the detection of a duplicate process had before.

`TestS6OnlyAFinalizationInThePolledRunLowersTheHorizon` checks the boundaries. The engine's S5 and S6 tests pass with
`-seed-factor 12`, which includes 1,200 runs of random faults.

### Checked without a finding

- **FMA kernels.** They need rounding to nearest. Go's ABI fixes that mode, and Linux restores it after a signal.
  Nine fuzz targets agreed with their references for 20 s each with IFMA off, about 600,000 inputs in all (measured). On both kernel sets,
  1,600 valid BLS batches passed under profiling signals and collections, and 192 with an added key equal or opposite to a partial sum failed.
  Both packages require AVX2 and FMA. No processor without AVX-512 was tried.
- **Compression.** Hashes and votes cover the decoded block, so a second encoding of a block changes nothing.
- **Slot digests.** The cache's key includes the subtree's root, and a state never writes to its parent's cache.
- **Leaders (P5).** Both draws of the root's leaders read only root state. The list of slow leaders is derived again on decoding.
- **Parallel trie updates.** No test of that package reached them. `TestRootDoesNotDependOnTheNumberOfCores` now does, also under `-race`.

### What remains after the second review

- The time for key complaints, 3.75 s, is now shorter than a run, so one faulty root leader can omit them all. Faulty dealers
  then keep their seats, and the key may sign only with their help. They can withhold a seed that they have seen, until a new key
  replaces that one. The key stays secret. [A patch](core-review-complaint-window.patch) with a failing test waits for the next run.
  It was rejected: it delays each key by up to a run, which fails five beacon tests, and a faulty run that starts just after the last dealing still succeeds.
  Holders now [exchange complaints outside the chain](../decisions/root-long-runs.md#windows-that-were-sized-for-runs-of-4-views).
- A nominee's deadline now waits for a new run. With three silent nominees a term lasted 31.5-33 s (simulated), above the design's 30 s.
  Terms now [have a limit](../decisions/root-long-runs.md#silent-nominees-changes-l4).
- A declined nomination, and the term of a standby that fails early, pass to a higher capacity, which attackers can fake. If they claim the top scores, they get more than their share of those terms.
- Behind one payer's verified batch of 1,024, other payers wait up to 4 blocks of 256 (computed). With blocks of 1,024 or more they wait one. 9b3f226 fixed this.
- A root member accepts fragments for all 16 views of a nearby run, so a faulty leader can make it hold 128 MiB, was 32 MiB (computed).

### Changed tests

| Change | Verdict |
|---|---|
| `TestS6DoubleSigningByAccident`: 4 s to vote again, was 2 s | Eased. The limit is restored, and the system fixed. |
| `TestS15AbsenteesAreReleased...` stopped other validators | The test assumed an order of release. It has its original validators again, and accepts any order. |
| `TestTimeoutBacksOffAndRecovers`: 48 blocks until the timeout is back, was 30 | Looser in blocks, because the timeout is sampled once in a run. The 15 s are unchanged. |
| `TestLimitFollowsTheCapacityOfTheQuorum`: 1 s, was 750 ms | Looser by the round that the controller's target gained. It injects no fault. |
| The soak's growth check | As strict for all files but the archive, whose old limit no correct run could meet. A steady leak in the archive now shows only above 128 MiB. `TestDiskUseIsBoundedByBytesAndByRootTime` covers its pruning. |
| Root engine and root chain tests that wait for runs | Scaled to 16 views. Limits on progress keep their slack. |
| Adversary tests search for a seed | The search selects only for a faulty root leader early in the run, never for the result. |
| `TestL3EachMissingOmissionReportDoublesARun` | Follows the quorum from 9 to 8. Five false reports now halve an honest run, which took six. |
| `TestRootStall...` | Both still fail when the limit on a stall's uptime is removed. |
| `TestFloodingPayerDelaysNoOtherPayer`: other payers are in the second block, was the first | Eased, because the leader verified nothing while a flood's verified batch drained. 9b3f226 fixed that, and the test has its first block again. |
| Scenarios on several machines | As strict. A machine that leaves is a violation, and handover limits count all machines together. |
| Offense times come from the attackers' logs | Stricter, because a run without an offense fails. But an offense is missed if 2-4 MiB of that attacker's log follow it. |
| `TestL3FalseOmissionOnlyShortensARun`, the queue's tests of refusals, `TestL2StandbyOnlyCompletesTheFailedTerm` | Replaced with their rules, by exact assertions. |
| `TestRecipientWithAGrowingQueueIsOmitted` lost its check of the next leader | The state that it checked now exists only at the origin. |
| `TestL3LowRateIsAFaultOnlyWithoutANewBlock`, `TestExcessConnectionClosesEarly...` | Deleted with their behavior. |
| `TestRootLeadersThatNeverProposeCostOneViewTimeout`, `flooding-payer.toml` | Stricter: 1 s again, and a higher load. |

## Third review: key complaints, overdue seeds and silent nominees

This review covers 249f414 to 1c5c3a7. It found no fork, no panic on a peer's input, no unbounded memory and no eased test.

**A colluder could still get a key with an invalid share confirmed.** Holders keep one complaint for each dealer, so the colluder's displaced the victim's.
When a faulty leader recorded the colluder's ban, or the complaint expired, holders released their shares before the victim's arrived. They now wait again.
`TestS14InvalidatedComplaintLeavesTimeForAnother` failed before that fix.

No complaint blocks a key for ever. A false one is never pending, any leader records a valid one, and an unrecordable one is dropped at the next final block.
Each repeated wait needs another ban, exit or epoch switch.

What remains: a relay sends all pending complaints to all holders for each new one. Faulty dealers that reveal theirs one by one cause traffic that is
quadratic in their number, and are all banned for it.

The client's congestion window (883b9bc, 4fad324) and the slowness verdict (1c65f59) were read too. The window's counts stay balanced when a transfer
changes its flow. The verdict counts an escalation as a waiting transfer, even if the leader includes it at once. So two colluding members can still
replace an honest leader whenever demand is below two thirds of the rate before its term. It keeps its trust, but is excluded if a standby takes over.
