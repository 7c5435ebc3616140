# Leads in the clients and the gateway

Suspicions that independent testers (models) had from reading the code of b671b9f. Unless a row says otherwise, its test fails when the fix is removed.

| Lead | Result | Test |
|---|---|---|
| The forwarder has no timeout | Fixed. A call can rightly wait for 30 s, so a probe of the node ends it instead. | `TestForwardedCallLeavesAPausedValidator` |
| A gateway returns one validator's `unavailable` (read in the later code) | Fixed: it asks up to four nodes, also for gRPC and gRPC-Web, whose status it at first did not read. It still passes on an answer that took over six root intervals, because that has used up the caller's wait. | `TestForwardedCallLeavesAnUnavailableValidator`, `TestForwardedGRPCCallLeavesAValidatorThatRefusesIt` |
| The forwarder sends all chunks to one node | Intended: only that node has pinned the state. It leaves a node that is paused. | `TestStateChunksComeFromOneValidatorUntilItIsPaused` |
| A dead `--peer` stalls each gap for 2 minutes | Fixed: 5 s | `TestPeerFillsTheBlocksBelowItsOwnGapAlthoughAnotherPeerIsSilent` |
| A large page of transitions never crosses a slow link | Fixed twice. The client's timeout keeps doubling while bytes arrive, and the server's covers 256 KiB instead of the whole response. | `TestReadTimeoutGrowsBeyondItsLimitOnlyWhileBytesArrive`, `TestLargePageOfTransitionsCrossesASlowLink` |
| A TypeScript page that spans over 25 hours throws `RetiredProofError` | Fixed: proofs are verified in the order of their epochs. The test checks that order; no page of 25 hours was run. | "a page verifies its oldest epochs first" |
| TypeScript was not checked for N24 | Does not happen: it takes no tokens, and its session has one root height and slot version for all shards. | "a session refuses a lower root height or slot version in any shard" |
| `survey.ts` shares the first caller's abort signal | Fixed: a survey has only its own timeouts. | "one caller's signal does not end the survey of another" |
| A gateway is ready before it has any block | Fixed | `TestRestartedGatewayPassesOnNoBalanceFromBeforeItsLastAnswer` |
| A longer retention does not help `pay --record` after 25 hours | Fixed. A gateway served its own blocks by height only, and the search starts by time. It now finds them by time once the validators have pruned them. The test removes the validators' archive; no payment of 25 hours was run. | `TestGatewayFindsByTimeABlockThatTheValidatorsHavePruned` |
| A payout's search at a gateway stops at the first gap | See [its entry](bug-payer-1-history-search-gap.md). | |
| The index boundary at 8,192 blocks | Does not happen. A gateway followed 12 validator processes to height 18,600 in three shards, through kills and pauses. For 34 accounts, the feed had the history's events, and the history summed to the verified balance. | `TestFeedGapEveryBlockIsReadOrReportedMissing` |
| A gateway over TLS | No fault seen: that run's feeds, histories and balances used HTTPS. | None |
| `watch` lacks `--accept-frozen` | Fixed. In a halt, `--cursor now` failed and advised only other nodes. An old start can only add events. | "a halted network answers only a caller that accepts a frozen state" |

A review also found that a Go client refused an honest page with a payout before a transfer, because it checked the payouts from the cursor that the transfers had advanced.
Test: `TestPageHoldsATransferBetweenTwoPayouts`.

## Leads in the fixes of format 3

| Lead | Result | Test |
|---|---|---|
| The balance check makes `watch --checkpoint` refuse an old backlog sooner | Reproduced and fixed. The check followed the epochs to the present, which retired the committees of a backlog of over 25 hours. With a checkpoint it now has its own light client, which downloads each transition a second time. | `TestFeedsBalanceCheckRetiresNoCommitteeOfABacklog` |
| The balance check fills a slow link at 40 shards | Not at the supported 210 kbit/s. One sample took 63.5 kB (measured once, on an idle simulated network of 40 shards and 160 validators), and a pause of 6 s follows it: under 85 kbit/s. On a slower link, Go abandons a sample after 6 s, so that feed is not checked. No throttled link was run. | None |
| The Go client counts invalid chunks as pruned | Reproduced and fixed. A false `pruned` had the same effect, because a `busy` of any member sent the next attempt back to the first one, whose four denials restarted the audit. The read now stays with the busy member. | `TestInvalidChunksDoNotShowThatAStateIsPruned`, `TestOneMembersDenialsDoNotEndADownloadWhileTheOthersAreBusy` |
| A gateway returns block 1 for the timestamp 2^64-1 | Reproduced and fixed: the successor of the timestamp overflowed. | `TestGatewayHasNoSegmentAfterTheLargestTimestamp` |
