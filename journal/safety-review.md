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
