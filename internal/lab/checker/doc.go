// Package checker owns the independent check of the promises P1-P5 in docs/guarantees.md, and of what
// the status settled promises. It replays the final blocks on its own model of the ledger, and compares the model with what clients sent and
// received. It is written from the documents and imports only the standard library, so it cannot
// inherit a bug from the product.
//
// # Violations
//
//   - P1: A committed transfer that is not committed at or below the proving height. Two final blocks at one height,
//     or a broken parent link. A head that moves backwards between audits. A final balance that differs from the
//     replay.
//   - P2: An overdraft. An audit sum other than the supply. A transfer that no client sent, that executed twice or
//     in the wrong shard. A credit without an equal debit, or applied twice. Wrong sums of fees, deposits or
//     payouts. A charge above max_charge, an account price for an existing payee, or none for a new one. A capture
//     beyond its hold, its voucher or its payees, and a debit of held funds before their release. A bond
//     deposit from an account outside the history is accepted unchecked. A second execution of an order, with any anchor.
//     Prices that differ between shards at one root height, change without a higher version, or by over a factor of 2. An
//     inactive shard that owns a slot, and one that starts with another slot table than the others have.
//   - P3: A rejection although the committed order leaves enough funds. A transfer ordered before a block that was
//     acknowledged before it was sent. A read that differs from the replay, misses the reader's write, or is older
//     than the same client's earlier read. A gap or repeat in a payer's debit indexes. A read whose held funds differ
//     from the open holds, or lack one within 15 s or 48 blocks of its expiry.
//   - P4: A debit that records no credit. A skipped or reordered credit, or one that is final before its debit.
//     settled without the credit, or before a transfer in the credit's block was sent. rejected, expired or conflict
//     for a transfer that paid. expired before valid_until. A shard that closes with a credit from or to it unapplied.
//   - P5: Two assignment hashes for one epoch. A benchmark's history without any is incomplete.
//   - settled: A read at that root height or later that misses the credit, or a rejection for lack of it.
//   - orders: A call that returns another result or debit than the first execution of its key, or an outcome without one.
//     conflict for the same payments, and any other outcome for different ones.
//
// The checker does not verify signatures or proofs; the client that downloads the blocks does. It reads no root
// blocks, so it does not see an upgrade's signals, notice and epoch boundary, or a committee's seats. The benchmark must be
// the only payer during the run. The tests plant each kind of violation in a correct run, and require its report.
package checker
