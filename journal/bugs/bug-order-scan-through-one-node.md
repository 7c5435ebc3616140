# A repeated order read the archive through one node, one segment at a time

- **Found by** the history check on 1,000 throttled validators. A new `Payer` repeated an order that was 3 minutes old. The repetitions took 39, 50 and 81 s, and one had no outcome after 104 s. No order was paid twice.
- **Ruled out.** The power loss lost no block: by the names of the segment files, every height of the 40 shards had a copy, and all but the newest 40 had at least 11. Retries did not start from zero either: a `Payer` keeps the time down to which it knows all debits. The error names only the missing indexes, which hid that progress.
- **Cause.** The scan needs all of the shard's blocks since the debit, there about 100 segments of 0.6 MB. It read them serially from one entry node, so that node's uplink set the duration. A node that answers within 8 s is never replaced. The large run has no trace of the requests; this cause was reproduced on a small cluster.
- **A second fault**, found by reading. After an unavailable segment, the scan read every other shard, even if the payer's slot had never moved. It now does so only after a move.
- **Fix.** A scan prefetches up to 7 ranges of 32 heights (3 in TypeScript), each segment from a random node. Its own read still goes to the entry node, and never gets the error of a prefetch. In Go it takes whichever download ends first. The child's hash decides whether a prefetched segment is used.
- **A first version failed.** It drew from the active members of the known routes, and a new client knew only one. It still took over 60 s.
- **Not chosen.** Skipping blocks needs an index of payers, which no header has. `transfers_only` in Go would shrink only the hop from the entry node, and needs a second verifier.
- **Tests.** `internal/client/reader/prefetch_test.go`, `TestScanReadsNoOtherShardAfterAFailureIfNoSlotHasMoved` and `sdk/typescript/test/prefetch.test.js`.

## Measurements

`cluster up --validators 16 --committees 4 --accounts 1000000 --account-price 10 --hardware mixed --network wan --seed 7`, on 3 cores that also ran tests. One order, then `bench --workload uniform --rate 1000 --duration 130s`. Each run repeats the order without a journal, and the builds alternate.

| Client | Before | After |
|---|---|---|
| `salvora pay`, with a random entry node | 36.1 s, no outcome in 50 s, 40.7 s | 9.6 s, 9.4 s, 19.4 s |
| TypeScript with one URL, one run each; "before" has `MAX_RANGES = 0` | 16.8 s | 10.8 s |

The check on 1,000 validators has not been repeated for this entry.

## Limits

The duration still grows with the shard's traffic since the debit, so a journal, a gateway or a creation time remains the fast path. The scan stays serial while it alternates between shards after a slot move, and in Go before the client's checkpoint.
