# Tests that format 3 replaced

## `TestS13JoinersEnterOneInEachEpoch`

It required that joiners enter only the smallest cohort, which is the rule that made admission skip three of four epochs (N59). It now requires
consecutive epochs, and that each joiner enters the cohort that moves in its epoch, so three joiners still enter three cohorts.

## `TestL2FalseCapacityAndLoadGiveNoHoldOnTheLeadership`

It required that a lying fifth lead at most 45% of the terms in each of three runs. With an intermediate genesis version, and so other draws, one run had 15 of 32.
A run has only about 35 terms, so here are the shares over more seeds; L2 bounds the expected share at 40%.

| Behaviors | Seeds | The fifth's share of terms (simulated) |
|---|---|---|
| None | 60 | 22.8%; the colluders are chosen to include an early leader |
| `fake-capacity` | 40 | 22.9% |
| `false-load` | 40 | 22.3% |
| `false-delays` | 40 | 27.0% |
| All three | 60 | 29.6%, with one run over 45% |

That false delay reports gain terms at all belongs to K28.

The test was wrong, not the system: in 32 further seeds the share was 28.1%, and one run had 13 of 28. The test now also limits the sum of eight runs to 38%. The first three runs keep their limit of 45%.

| True share | Old test fails (binomial, 33 terms a run) | The limit on the sum fails |
|---|---|---|
| 28% | 7% | 0.02% |
| 35% | 37% | 15% |
| 40%, the bound of L2 | 68% | 74% |
| 45% | 91% | 99% |

## Tests that depend on the lifetime of an outcome

K5 raised `ReplayGraceTime` from 60 s to 121 s. These values follow from it:

| Test | Change |
|---|---|
| `TestS7ClockJumpKeepsOutcomesForBothGracePeriods` | The bound on pruning was 512 blocks. It is now the exact one, a sweep after both grace periods: 613 blocks at 250 ms, and 257 at the two longer intervals. The old bound was 143 blocks above the exact one for 60 s, so a late sweep now shows sooner. |
| `TestUnknownReportedAsFailed` in `ingress` | It waits 6 sweeps instead of 4, and still requires `pruned`. |
| `TestS7BodyThatOutlivesTheOtherOutcomeIsOnlyRefused` | The second `valid_until` is `ReplayGraceTime` later instead of 60 s. |
| `prunedAge` in `client/lateoutcome_test.go` | `ReplayGraceTime` plus 50 s instead of 110 s. |

For K6, `TestS11SubmitAfterTokenSpendsTheCredit` freezes the payee's shard until the early spend is refused. A refusal now waits
for a root block, in which the credit would arrive.

## `TestL3OmittedPaymentToASlowCommitteeIsNoFault`

It required that a leader may ignore a payment to a slow committee although the credit window was empty, which is K27. It now fills the
window first, and fails without the exemption. The old case is `TestL3OmittedPaymentBesideAFreeCreditWindowIsAFault`.

## Tests of a move

| Test | Change |
|---|---|
| `TestMigrationCarriesTheRegistryAndTheTreasury`, `TestSettledRegistryCanStartANetwork` | A validator with a pending exit keeps its seat, its bond and its request, instead of getting a refund. |
| `TestFormat2ExportsAsItsOwnReleaseDid` | The expected outcomes file gets the slots' watermark records, which b671b9f did not write. |
| `TestHistoryCompletesAnEmptyStoreOrNamesTheMissingBlocks` | It deletes the archives, which now fill its gap. |
| `TestReadRowsAcceptsNumericReferences` | `120,101 Main St` needs quotes. |

## Two tests that other draws broke

A new field of the root state ([load-1](bug-load-1-unready-stayers.md)) changed the seeded runs.

| Test | Failure | Change |
|---|---|---|
| `TestL3OmittedPaymentToASlowCommitteeIsNoFault` | Its setup never filled the credit window, because the destination settled each push in time. | The setup also drops pushes until the window is full. It still fails without the exemption. |
| `TestPromisesHoldUnderEveryFaultKind`, seed 8 | Of seven validators, one was a silent attacker, and two lost their disks within 3 s. The root then waited for `validator resume`, as it must since K1. | A smaller fault budget hid the case, and is undone. See [lead-4](bug-lead-4-silent-member-blocks-restore.md). |

## `TestL3LeaderThatServesOnlyEscalatedTransfersLosesTrust`

New start-up messages ([K1](bug-k1-rollback-forks.md)) changed its draws, and it failed. Before that change it failed for 14 of 40 other seeds.
Its shard had about 16 payers, and escalations served most of them every few blocks. Members excuse the omitted transfers of a served payer, so the leader
stayed for 1.5 to 8.5 s, against a limit of 3 s. That is [fixed](bug-ledger-6-served-payer-excuses-omissions.md). The test has its original 32 payers, rate, limit and seed,
and also runs with 8 and 512 payers.

## `TestRootLeadersThatNeverProposeCostOneViewTimeout`

The same change broke it, and before that it failed for 16 of 40 other seeds. Each faulty run costs 0.5 s as stated, but the limit of 1 s assumed that the
schedule has no two in a row. As many payments as are sent during such a second timeout now get that time added, by rank. The original limit stays in the test, as an expected failure (K29).

## An audit of every changed test

An independent tester (a model) compared the tests of b671b9f and 603b52f. None was gone, and no scenario had changed. Besides the limit above, six checks had been lost, and all pass now that they are back:

| Test | Restored check |
|---|---|
| The simulator's S17 test | No seed needs `validator resume` |
| The archive's fixture | Responses to an outbound-only node need a relay; no caller's attempt stays open; a query at a block's exact time |
| `TestL3OmittedPaymentToASlowCommitteeIsNoFault` | Nobody is excluded |
| `TestTimeoutBacksOffAndRecovers` | 48 blocks in 15 s, beside the recovery within 30 |
| `TestHeaderWithoutPayloadHoldsNoReceiveBudget` | A peer that sends only a header |
| The test of equal payments | No stray file of any name |

Three more changed with their rules. The archive's retention test advances the local clock too, because root time alone no longer prunes. The root's test of claims has a larger
network, because senders need seats. The simulator's twins send no leases, or one would exit and end the attack.

## The expected failure of K26

`TestS13ForgedProofsDelayNoValidOne` required a valid proof in the first block among the forgeries, and never passed. The fix searches in the background, so it needs a second block.
`TestS13ForgedProofsDelayAValidOneByOneBlock` requires that, and is therefore weaker than the expected failure that it replaced. An independent tester (a model) confirmed the difference.

## `TestMigrationContinuesAfterACrashAtEachRename`

It required every file to equal that of an uninterrupted migration. Since operator-32, `first-start` holds its own file ID, so a repeated migration writes other bytes.
The test now requires that the same `first-start` files exist, and that each is valid. All other files are compared as before.

## The search for an aborted slot move

`TestS17PromisesHoldWithACrashAndAPartitionAtEachStepOfAMove` runs seeds in order until it has seen every fault, a completed move and an aborted one. After the fix of members-33,
which added a registry field, no seed below its bound of 500 aborted a move. Of the 72 eligible seeds below 1,200, five did, and none violated a promise. At that rate, any change of the
draws fails the test with an estimated probability of 9%. The bound for the abort is now 2,000; the faults and the completed move keep 500. The test runs the same seeds with the same assertions.
An independent tester (a model) accepted the change. Of the eligible seeds up to about 1,620, 8 of 124 aborted a move before that fix and 6 of 123 after it, with no violation.

## The two scripts of N31

Their set-up waits until peers refuse an exited founder. Since [members-33](bug-members-33-replayed-heartbeats.md) that takes a day, so both end with a set-up error.
The replacements drop the founder's peer traffic after its bond lock, and keep every assertion. Both fail on b671b9f and pass on eb96e66. An independent tester (a model) found them as strict.

## `TestHandoverOutlastsExhaustedUploads`

It replaced an expected failure, with 300 MiB instead of 1 GiB, and now allows a copy in flight during its reads. Two independent testers (models) found it looser in these respects.
It checks all history, and requires no gap and no open attempt afterwards.

## Format 4's transfer

| Test | Change | Reason |
|---|---|---|
| The seven tests of dated ids, in Go and TypeScript | Deleted | The mechanism is gone. Orders with a key have their own model and tests. |
| `TestS7BodyThatMeetsTheOutcomeOfItsIDNeverPays`, `TestIDReusedAfterPruningHasOneOutcome` (K5) | `TestS7BodyThatIsAnchoredBeforeAnExecutionOfItsIDNeverPays` | It tests the rule on which orders rest, at the last block time of the window. No bounded table can remember a raw id for ever. |
| `TestConflictOfAnUndatedIDNeverBecomesExpired` (K5) | `TestS7BodyInConflictNeverPaysWhileItIsResent` | A status describes one signed body. An order's outcome comes from its payer's debits. |
| Four tests of the recorded conflict | `TestS7BodyThatOutlivesTheOtherOutcomeIsRefusedAndCostsNothing`, `TestS7DebitCountAndOutcomeReachTheDestinationOfASlotMove` | No block records a conflict. |
| The tests of a debit's body proof | They alter the debit's account price instead | The price is in the transfer group. |
| `TestEachExitingHolderIsReplaced` | Counts the validators that got a seat, instead of assuming four | Each network id gives other draws. |
| `TestPendingTransferSurvivesEviction` | The routing node cannot reach the leader directly | With the new draw it asked the leader, which refused before `PENDING`. |
| `TestUnboundedGrowthOverEpochs` | Bounds the state and the rest of the disk apart: 7 and 41 payloads, against 50 for two states and the rest | Slot and replay records are larger. The rest takes 671,545 bytes, and took 671,249. |
| `colluders-*.toml` | Validity 55 s instead of 100 | The window is 60 s. No expiry is allowed, so this is stricter. |

# Tests that the head poll replaced

| Old | New | Reason |
|---|---|---|
| `TestS6SnapshotsOfAQuorumKeepFinalBlocks` (expected failure) | `TestS6SnapshotsOfAllButOneValidatorKeepFinalBlocks` | It reverted every holder, which [no protocol survives](head-poll.md#what-no-protocol-can-do). Each validator in turn is now the only holder. |
| `TestRestartedQuorumResumesWithoutWaitingForAnAbsentMember` (expected failure) | `TestAbsentMemberAddsLittleToTheRestartOfAQuorum` | Its limit of 2 s contradicts the wait for joiners. The limits are 2.25 s, and 2.75 s with an absent member. The first is weaker than before. |
| `TestS6HeadCheckWaitsForAPendingLookupUntilItsTimeout` | `TestS6RestartWaitsForTheDialTimeoutAlthoughEveryValidatorAnswers` | The wait no longer depends on a lookup. |
| `TestS6RelayCannotForgeOrReplayAReport` | `TestS6CollectorCannotForgeOrReplayAVote` | Collectors replace relays. The nonce tree replaces the poller's ID. |
| `TestL7RelaysForwardNoFlood` | `TestL7FloodOfHeadMessagesCostsBoundedWork` | Nothing is forwarded any more. |
| The expected failures of cheaters-10, cheaters-11 and K14 | The same tests | They depended on the phase of the first start. The first two try six seeds. K14's seed now meets its limit, and the expected failure has twice the delay. |
| `TestCommittedTransfersSurviveTheCrashOfAllValidators` | Validity 55 s instead of 100 | The same |
| `TestExitedCopierSuppliesTheLastCopy` | Takes the first copier, instead of assuming one | Other draws. Every other disk is still erased. |
