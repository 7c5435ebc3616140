# Disabling each safety check

## Problem

Each rule had tests with its name, but nothing showed that they fail without the rule's checks.

## Method

`go run journal/experiments/safety-mutations.go [PATTERN]` disables one check at a time and prints the first test that fails.
`safety-mutations.txt` selects the checks. A mutant is one operand of a condition that refuses input, one call whose
error is dropped, or one listed expression. Each package is compiled once, and an environment variable selects the
mutant. A full run took 10 minutes on a loaded machine. It also fails if a test fails without any mutant: such a
test once made 12 mutants look detected.

## Result

Measured. A test fails for each of the 332 mutants: 328 in one full run, and 4 in reruns after their tests were added.
"Survived" counts the distinct checks that passed the selected packages in some earlier run. Those runs left out the
simulator and adversary packages, which may have detected some of them.

| Rule | Mutants | Survived | Distinct failing tests | Most frequent |
|---|---|---|---|---|
| S1 | 43 | 14 | 17 | `TestS1AlteredBlockIsRefusedWithFieldName` (20), `TestS1InvalidBlockGetsNoVote` (4) |
| S2 | 19 | 0 | 7 | `TestS13InvalidMembershipRequestsAreRefused` (6), `TestS10RootProofNeedsFinalizedDescendant` (3) |
| S3 | 56 | 8 | 19 | `TestS3RefusesInvalidHeaders` (21), `TestS2EachKindOfItemNeedsItsOwnSignature` (7) |
| S4 | 14 | 6 | 6 | `TestS4OnlyProvedDataIsImported` (9), `TestS4NothingIsReportedBeforeTheRootBlock` (1) |
| S5 | 28 | 5 | 10 | `TestS5OnlyAValidChildGetsAVote` (10), `TestS5ForgedMessagesAreRefused` (6) |
| S6 | 24 | 3 | 13 | `TestS6LeaderSignsNoConflictingProposal` (4), `TestS6MemberSignsNothingForAnotherEpoch` (3) |
| S7 | 9 | 1 | 6 | `TestS8InadmissibleTransferChangesNothing` (2), `TestS7DuplicateOverwritesSuccessFirstOutcomeStands` (2) |
| S8 | 6 | 0 | 5 | `TestS8InadmissibleTransferChangesNothing` (2), `TestS17OnlyTheOwnerDebitsASlot` (1) |
| S9 | 13 | 5 | 4 | `TestS9CreditReplayedOrAlteredIsRefused` (6), `TestS9UnprovableAndOversizedBodiesAreRefusedByName` (5) |
| S10 | 29 | 0 | 11 | `TestS10RootProofNeedsFinalizedDescendant` (6), `TestS10NoAlteredProofVerifies` (6) |
| S11 | 8 | 4 | 5 | `TestS11SessionRefusesAStateWithoutItsWriteAcrossAMove` (3), `TestS11OmittedCreditIsDetected` (2) |
| S12 | 2 | 1 | 2 | `TestS12StrataAreFixedBeforeTheStayersAreKnown` (1), `TestS12EpochTakesOneSeed` (1) |
| S13 | 37 | 9 | 9 | `TestS13InvalidMembershipRequestsAreRefused` (11), `TestHonestValidatorCannotBeFramed` (11) |
| S14 | 13 | 1 | 2 | `TestS14KeyGenerationRefusesInvalidActions` (12), `TestS12EventsAfterTheFreezeDoNotChangeTheAssignment` (1) |
| S15 | 4 | 0 | 4 | `TestS15RootBarsAtMostTenPercent` (1), `TestS15AbsenteesAreReleasedWithinTenPercentAndMayReturn` (1) |
| S16 | 4 | 1 | 4 | `TestS16LeaverServesUntilLaterCommitteeCertifies` (1), `TestS16LeaverRebuildsUnwrittenCheckpoint` (1) |
| S17 | 23 | 4 | 6 | `TestS17InvalidSlotFieldsAreRefused` (11), `TestS17MoveCompletesOnlyAfterEveryStep` (4) |

The most serious gaps were the signatures on timeouts, reports and epoch transitions, the proof of a root snapshot, the
signer of a forgery proof, and the fsync before a root proposal. All those checks were present and correct.

## Rerun after the redesign

Measured, by an independent reviewer (a model). Four replacements no longer matched any code, and two of them had gone
unnoticed, because the program only counted a line's mutants. It now stops at each one that matches nothing.

Of the list's 366 mutants, 15 survived. Of 60 in repaired lines and in new ones for S1, S3, S26, S28 and S30, 14 survived.
New tests detect 27 of those 29; the full list was not run again. All checks were present and correct. The most serious
gaps were a balance proof that omits the held sum, the root height of another shard's token, the signature of a second
root proposal, and the nonce of a suspended member. Two mutants remain:

- The registry size in `checkValidators`, which an earlier check repeats.
- The refusal in `openHold` of a hold that a genesis has carried over. It has no test.

## Rerun for check groups, hints, origins and grouped proofs

Measured, by an independent reviewer (a model). Every entry still matched code. Only the 69 mutants of the new and changed rules ran, and a test now fails for each.
Eight survived at first: the body hash in the signature cache, the kind of a root conflict, four checks of a gateway's block page, and two results of an ancestry check,
those perhaps by a timeout. Five more got a test before they had a result: the proof of a later chain, invalid votes in a check group, an ancestry result for an earlier head,
the view of a root conflict, and a second report of one forger. All checks were present and correct.

## Limits

The list of functions was chosen by hand. Rules that hold by construction, such as the order of freeze and seed in
S12, have no check to disable. Where a later check refuses the same input, the test asserts the error message.
