# Review against the safety rules

About 100 commits after 59bbb00 added slot moves, the sorted-run trie, coded blocks, the IFMA BLS verifier, the gateway
and the merchant tools. A model that wrote none of them read that code against S1-S17, up to b617b01. It found no way
to a false `expired`, a double debit, a lost credit or a forged proof within the documented assumptions.

## Fixed

| Severity | Fault | Test |
|---|---|---|
| High | One faulty leader could crash the leader of a slot move's destination. It signs the header of a non-final copy, so it chooses the state root, and the trie verifier assumed a root of a well-formed trie. A repeated partition overflowed the stack, and an oversized leaf caused a panic. | `TestS17MalformedTrieOfAFaultyLeaderIsRefused`, `FuzzVerifyAgainstOwnRoot` |
| Medium | A block download buffered up to 16 MiB for each missing height before it checked a hash, so one node could exhaust a gateway's memory. | `TestUnboundedGrowthByUnverifiedBlocks` |
| Medium | A root leader could list a member 4,096 times in `ForwardTo`. The relay queued each copy at the highest priority. | `TestInvalidMessageIsRefused` |
| Medium | The CPU limiter let `weak` validators exceed their limit; see below. | `TestCPULeadScalesWithALowLimit` |
| Medium | The default payout record was found by the key file's path, so a copy of the key or a link to it paid a file again. | `TestS7EveryCopyOfAKeyUsesOneRecord` |
| Low | A gateway could keep `pay --file` waiting with endless empty history pages. | `TestEndlessHistoryStopsTheRun` |
| Low | The TypeScript client set no size limit on a node's response. | `sdk/typescript/test/limits.test.js` |
| Low | A coded proposal was not compared with its manifest, so it bypassed the routing by shard. Execution would have refused another shard's block. | `TestCodedProposalMustMatchItsManifest` |
| Low | A production genesis accepted early credits, with which one leader can end every shard's term. | `TestGenesisValidationNamesCause` |
| Low | The root node's and the simulator's tests passed without the fsync of final root blocks that precedes the pruning of votes. | `TestS5FinalBlocksAreDurableBeforeTheirVotesArePruned` |

The existing fuzz target missed the crash because it verified against a fixed, honest root. Accepting only final copies
would also have fixed it, but lengthens every freeze. For block downloads, a plain size limit would fail an honest
backlog forever. The client instead splits a range above 256 MiB and verifies its upper half first, at the cost of
downloading those bytes again.

## The CPU limiter

The root loop and peer connections could run 1 s of CPU time ahead, which is 33 s of a `weak` validator's limit. The
lead is now also limited to 5 s of the limit. Measured from `/proc/PID/stat`, one run each, on a shared 32-core virtual
machine: 20 validators, `--hardware mixed`, 4,000 transfers/s. Each figure is the highest mean of any process and window.

| Class and limit, cores | Lead | 10 s | 60 s | 120 s |
|---|---|---|---|---|
| `weak`, 0.03 | 1 s of CPU time | 0.057 | 0.046 | 0.038 |
| | 5 s of the limit | 0.045 | 0.032 | 0.031 |
| `home`, 0.15 | 1 s of CPU time | 0.155 | 0.150 | 0.141 |
| | 5 s of the limit | 0.155 | 0.150 | 0.142 |

The other classes did not reach their limits. Runs from 45e7ab7 until this change had the longer lead.

## Changed fault tests

No scenario lost a limit. `isolate-committee`, `sleeper-committee` and `sleeper-strike` became stricter.

| Test | Change | Verdict |
|---|---|---|
| `TestUnboundedGrowthOverEpochs` | The disk bound rose from 819,200 to 842,598 bytes. | Relaxed. The old bound passes and is restored. |
| `TestEachBehaviorOccursAndPaymentsSettle` | The first epoch may end 2 s later. | Looser, but correct: the protocol's deadline is 13.5 s, and the test demanded about 12 s. |
| `TestS12StrataAreFixedBeforeTheStayersAreKnown` | Smaller reported delays | As strict: it fails if strata use current scores. With the old delays only its control assertion fails. |
| `TestS16DelayedSnapshotSurvivesPowerLossAndHandover` | One more round before the leaver's disk must be empty | Deletion is now delayed on purpose. The durability checks are unchanged. |
| `TestSnapshotWritesAreSpreadOverTheEpoch` | Removed with the delayed write | `TestSnapshotIsServedDuringItsPacedWrite` covers the paced write. |
| Simulator | Seeds with an exit allow fewer faulty validators. | The exit shrinks a committee. |

## Not fixed

- A term ends at once only on its leader's first penalty. After a later one, the ordinary timeout ends it.

## Not read

The generated assembly and its generators, the field arithmetic and final exponentiation of `blsbatch`, the dashboard,
metrics, the load generator and most of the lab. The 8 differential fuzz targets of `blsbatch` and `edbatch` each ran for
40 s on a processor with IFMA, without a failure.

## Second review: the speed work after 64c9111

A model that wrote none of these commits read their safety-relevant code against S1-S17. It found no violation of P1-P5.

| Severity | Fault, now fixed | Test |
|---|---|---|
| Medium | The conflict detector stored no statement above the current view. A root leader that sent one of two proposals early was never reported. | `TestS5ConflictingEarlyProposalsAreReported` |
| Medium | A transfer that the pool refused kept its credit reservation. One payer's refused batches filled even the largest window at no cost, and the leader refused every payment to that shard until its next block. | `TestRefusedTransfersDoNotFillTheCreditWindow` |
| Low | A leader kept its own early proposals until it received another leader's, or the epoch ended. | `TestUnboundedGrowthOfOwnEarlyProposals` |

| Change | Why the rules hold |
|---|---|
| Implied certificates | A member executes a block only on the final state or on one that it has validated. The last header of each term in a root block, and each sample, keeps its certificate. Client proofs and misbehavior proofs read no shard certificate from a root block. |
| Body check after the notarize vote | A member stores, logs and serves a notarization only after the check, and finalize votes, child votes and view changes read only stored ones. A failed check ends the view and stops no process. |
| Pipelined proposals | Each is fsynced first. It stays within its run, and the restart horizon covers whole runs. |
| Hubs | A relay checks the leader's signature and the body hash, and forwards once per view and role. |
| 160-bit account keys | A block's balance changes use the same key, so colliding addresses cannot spend one balance twice. The TypeScript client reads no account record. |
| Commitments without a subgroup check | The constant term and each derived share key are checked. The vector decoder accepts only what the library accepts, so complaints have one result on every processor. |
| Credit window | It is an integer function of root state, and a leader and its voters apply the same budget before the debit. |
| Pooled and shared buffers | Trie runs and decoded proposals copy their input, and only buffers that are never reused are decoded without a copy. |
| Fewer snapshots | A snapshot is deleted only after a newer one is durable, and blocks are kept from the oldest snapshot. |
| Epoch marker | It is written after that epoch's opening state is durable, and a damaged file counts as epoch 0. |
| Eviction | It removes only transfers that no block holds, and a refusal is no final status. |

**The body check must now give one result on every honest member.** Before, a notarization overrode a member's own
check. If members disagreed now, some would vote to finalize and the others to nullify, and neither group might reach a
quorum. The header cache, the per-signature subgroup checks and both batch verifiers were read for this.

Remaining limits:

- A key collision between two chosen addresses costs 2^80 hashes. docs/guarantees.md now lists that assumption.
- The epoch marker is written up to half an epoch after the switch, and protects only the earlier epochs until then.
- A credit window is filled in order of arrival, so after congestion one payer's admitted transfers can take all of it.
- One request for a state at a very large height keeps a member at 12 retained states, the earlier fixed number.

| Changed test | Verdict |
|---|---|
| The simulator's S2 invariant | It counts the child's signers for a header without a certificate, and checks the parent hash and term itself. |
| `TestS16WeakerMembersSkipEverySecondSnapshotUnderLoad` | Removed with its rule. Two new tests cover the new rule and a handover from the oldest checkpoint. |
| `TestPoolEstimatesAPayersWaitFromItsShareOfTheLatestBlock` | Removed with its function. |
| `TestFloodingPayerFillsBlocksOnlyWhileTheQuorumIsFast` | It follows the new rule, still with exact block sizes, and adds an ordinary hot payer. |
| `TestNewLeaderAvoidsAnInactiveRelay`, `TestS9CreditOfDroppedBlockIsNeverFinal` | Only preconditions changed. |
| `TestResourceCheckNamesTheShortage`, the GC test, `FuzzCheck` | As strict, for the new estimates and formats. |
| `reshuffle-at-scale-wide`, `stop-and-copy-wide` | Rounds of 250 ms instead of 350 ms, with the same limits. |
| `overload` | 7 minutes instead of 5, with every throughput limit kept and one added. The baseline of `max_growth` moves from 100-200 s to 130-260 s. That is stricter for a steady leak, but looser for growth that levels off, and the last run had missed that limit. It was reverted. |

At 51e8b3f, `salvora-lab simulate --seed 200000 --seeds 200` passed. `go test -race` passed at 2092249 for the packages with
new pools, and at a185d4b for the transport and the shard's fragment tests.

Not read: the transport's pacing, the SHA assembly, the trie's lookup prefetching and the client's resend queues.
