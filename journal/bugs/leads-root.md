# Leads in the root chain and the validator process

Independent testers (models) raised these from reading the code.

| Lead | Result | Test |
|---|---|---|
| A missing segment of the transition log shifts every epoch | Fixed: `bug-root-1-missing-transition-segment.md` | `TestMissingTransitionSegmentShiftsNoEpoch` |
| An unsolicited checkpoint one block ahead discards the root block log | Reproduced. Its block is now imported as a block. A validator that lags by two or more still installs a valid checkpoint, because its only honest peer may have nothing else. It loses only blocks that it could have served. | `TestCheckpointOfTheNextBlockKeepsTheBlockLog` |
| A tentative first leader occupies the reception slots of the next epoch's first run | Reproduced in the broadcast channel: the real leader's fragments were dropped as an equivocation. A reception whose origin has been replaced now yields its slot. | `TestReplacedOriginDoesNotOccupyItsSlot` |
| A founder's configuration is checked against its genesis entry | Reproduced, but only if the founder has changed between reachable and outbound-only and then removed `peer_address`, the key that made the change. The start is refused, and the message now names that key. The check precedes the root state, so it stays. | `TestFounderWhoseAddressKindHasChangedNeedsPeerAddress` |
| SIGTERM hangs while the log pipe is full | Reproduced: with a full pipe the validator did not even start. After a write has blocked for 1 s, validators and gateways drop lines until it ends, and then log the count. A first fix wrapped only the logger, and a warning before it still blocked. | `TestValidatorRunsAndStopsWithAFullLogPipe`, `TestLogWriterCountsTheLinesThatAStalledReaderMisses` |
| TLS errors are logged without a throttle | Reproduced. A server logs one connection error in 10 s, with the count of the omitted ones, and every panic. | `TestFailedTLSHandshakesAreThrottledInTheLog` |
| A cloned machine has the same lock ID | Reproduced and mostly fixed: `bug-k23-duplicate-process.md` | `TestProcessOnAClonedMachineAwaitsAnAnswer` |
| Certificates without their own signatures move reverted members past the head check | A fork, reproduced and fixed: `bug-root-4-replayed-blocks-skip-head-check.md` | `TestS6ReplayedBlocksCannotSkipTheHeadCheck` |
| A confirmed head check never expires, and a replayed proof of a halt starts it early | A fork, reproduced and fixed: `bug-root-5-early-head-check.md` | `TestS6EarlyHeadCheckConfirmsNoLaterStart` |
| A large checkpoint outlasts the head check | A fork if the holder is outbound-only, reproduced and fixed: `bug-root-6-slow-outbound-only-holder.md`. Any other holder was already asked for a proof. | `TestS6RevertedQuorumWaitsForAnOutboundOnlyHolderWithASlowUplink` |
| A moved member's later notarization never reaches the others, so their head poll does not end | Reproduced and fixed: `bug-operator-8-no-dialable-collector.md` | `TestLaterNotarizationOfAMovedMemberReachesTheRestoredOnes` |
| Forged headers during slot moves | Ruled out in the simulator: [forged-slot-moves.md](../decisions/forged-slot-moves.md) | `TestS17ForgeriesDuringMovesBreakNoPromise` |

## Untried

| Lead | By reading the code |
|---|---|
| Replayed nullifications move a reverted quorum past the head check | They give no member a new block, so only a blocked result can form, which needs the check. |
| A snapshot that reverts the clock too defeats the rule on timestamps | Possible: the limit in `bug-root-4-replayed-blocks-skip-head-check.md`. |
| Faulty pollers use up a target's relayed reports | Possible: the cost in `bug-cheaters-9-relayed-query-flood.md`. |
| Replayed leases delay a wiped validator by a minute | Possible: the cost in `bug-limits-4-original-gets-no-report.md`. |
| With epochs of 2 s and a fifth that signs no polls and reports false heads, a tester twice saw restarted members unready for over 40 s, against 28 s before [their head check](bug-operator-20-abandoned-filler.md#fix) | Possible: the false reports make that check last 2 s, and each epoch starts it again. |
| A tester saw memory rise by 110 MB when 680 blocks became final at once | [Fixed](bug-root-7-quadratic-proof-memory.md). |
| Probes of unregistered peers can name an old epoch | Possible for a second, because they are updated once per tick. |
| An unregistered peer sends forged blocks | They are verified as those of any peer. This was not run on real processes. |
| A faulty leader proposes the 8 MB body of [cheaters-12](bug-cheaters-12-forged-block-shares.md) | Bounded: a member keeps at most three proposals, each signed by its leader, or about 225 MB decoded (computed). With four sent, one member of ten peaked at 361 MiB and kept up (one run, `GOMEMLIMIT=700MiB`, data limit 1 GiB). |
| Peers send that body in unsolicited sync responses | Each is decoded, and none is kept. With two senders and 122 responses in 30 s, the target peaked at 512 MiB and kept up (one run, the same limits). |
| A cheater becomes a source through `promoteSource`, and evicts honest sources with its own share commitment | Not tried. By the code, the other sources then count as missing; a follower still polls other peers while blocks are late. |
| A tester saw memory grow from 47 to 250 MiB in a halt of 4 minutes at 500 transfers/s | No leak. On eb550a5, a repeat (4 validators, 2 killed, one run) reached 339 MiB while the live heap moved between 26 and 107 MB, with up to 762 goroutines: the clients' waiting calls, mostly `serveBatches`, and the collector's headroom over them. The same run on format 4 stays at 80-101 MiB, with a live heap of 19-20 MB. |
| Forged sync responses are decoded before their verification | [Fixed](../decisions/peer-requester.md#the-root-follower). With three cheaters, a tester saw a follower 6-9 blocks behind, at 374-414 MiB against 191. That run was not repeated. |
