# When a move to a new genesis stops

## The problem

A move could succeed and still leave a payer with a wrong or an unknown answer.

| Case | Before |
|---|---|
| The data ends before a confirmed payment | Only the `.epoch` files showed that, and format 1 has none. `pay` then called the recorded payment `expired`. Reproduced on the fixture of eb550a5 with its root chain deleted. |
| The state has pruned an outcome, and no archive has the block (K8) | The export said nothing, and the import printed a warning only if the whole archive was missing. |
| A payout row that format 1 or 2 recorded as expired (clients-14) | The same, because only the blocks can confirm it. |
| A genesis time before the last block | Accepted. With idempotency keys, a payer would take the earlier debits for older than its order, and pay twice. |

## Lost payments

No file can prove that a chain has ended, so the move looks for every trace of a later block that the machine has: an `.epoch` file, a shard block that
executed against a later root block, an archived segment, and the cluster's gateway. Each holds only final facts. They are not verified, so a forged copy can
stop an export; the error names its directory. `--accept-lost-payments` remains, because a move is the only way to continue after data is gone for good.

| Option | Why not |
|---|---|
| Require over a third of the root committee | A data directory does not name its validator, and a third of stale copies passes too |
| Verify each trace first | A later certificate can need transitions that are in the lost data |

Copies that are all from one earlier moment have no trace. The payer is then the last witness: `pay` reports `lost` for an old record, and `forked` for a
journal, and pays nothing. At first a journal's records from after the move's end were dropped, and the order was paid again without a word.

## Unknown outcomes

`ledger export` lists the blocks of the last 24 hours that no verified segment holds, and stops if one is at or below its shard's watermark. The
export file records how many the operator accepted, so an import stops only if it has fewer blocks than the export had. One watermark for all shards
would not do: an idle shard fills its segments later, and also prunes later.

`migrate --dir` without `--from` does not stop for this. It keeps every old file, so it leaves no outcome less known than those files make it, and a
v0.1.0 cluster that had run for two minutes without a gateway could otherwise never be converted by that command. The exception is clients-14: the old release trusted
its own record of an expiry. `migrate` cannot see payers' records, so there `pay` stops, with exit code 3.

That error names the step that helps: a copy of the old genesis and of a gateway's store. Those alone now decide a transfer of any format. Before, they
counted only for format 1, and only together with the validators' data, although a block at or below the watermark cannot have been lost.
Once every copy of a block is deleted, nothing can decide it.

## Idempotency keys

A move keeps debit counts and drops the replay table, because no old transfer is valid under the new network id. The genesis time is 1 ms after the last root
block. A ledger whose time is in the future may still step back to the present, and clients then clamp the old debits' times.

No gateway of the new network has the old debits. On real processes, every keyed payment without a journal therefore ended with exit code 3. `pay` now reads them from
`predecessors/` if those files end where the move does, and otherwise from the archive, which lacks the last seconds.

## Cost

The search for later blocks reads each shard log a second time. All figures are measured on 4 cores of a shared machine, on a cluster of eb550a5
with 1 million accounts and 350,000 transfers.

| Command | eb550a5 | Now |
|---|---|---|
| `ledger export`, three alternating runs | 2.54-2.57 s | 2.71-2.77 s |
| `ledger history` of 100,000 events from the gateway's store, one run | 2.4 s | 1.7 s |
| `migrate`, one run | | 2.8 s |
| Repeating the finished payout of 100,000 rows after it, one run | | 7.4 s |

## Check on real processes

A cluster of each of b4ee068, b671b9f and eb550a5 ran for 215 s under load with a gateway. It was killed during single payments and a payout of 20,000 rows, of which
about 2,200 were paid. After `migrate`, each of 60 balances equaled its events, all payments that clients had seen confirmed were there, and the saved proofs verified.
Repeating every command twice paid each payment and row once, also after a second move. v0.1.0's payments from over a minute before the stop got their outcomes, but no new proof.
