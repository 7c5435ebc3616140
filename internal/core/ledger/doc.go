// Package ledger owns a shard's state and the rules that change it: balances, fees, the replay table
// (S7) and the credit streams between shards (S8, S9).
//
// A destination stages a batch in its inbox before the source block is final, and its header claims that block. The
// root chain confirms the claim once it has recorded both headers: the credits are then settled, and part of every
// proven balance. A later block moves them to the accounts. A batch that was not staged arrives in a Delivery,
// proved against a final header. Both kinds advance one cursor, and undecided credits are never spent.
//
// A State is immutable. Executing a block returns a new State that shares all unchanged memory with
// its parent, so undoing a block means keeping the parent, and reads, proofs and snapshots are safe
// from any goroutine.
//
// # State
//
// protocol.Table lists the five tables, and docs/protocol.md specifies their proofs. The state stores no addresses, and an
// account is never deleted.
//
// Each partition of a table is a list of sorted runs, newest first, and a record supersedes
// older ones with its key. A block adds one run to each partition that it changes. The merge rules determine the state
// root:
//
//  1. In the accounts and slots tables, all runs of partition p merge if the records outside the oldest run, the new
//     ones included, exceed (61 + p mod 61) / 488 of the oldest run. Superseded records thus add at most a quarter.
//  2. Otherwise the new run absorbs the next older one while that has under 16 records, or a record count with no
//     more bits than the sum of the counts merged so far.
//  3. A deletion from the replay or payees table rewrites only the runs that lose a record. In the others, it merges
//     all runs of the partition.
//
// # Executing a block
//
//  1. Apply the slot changes, the import of a slot move, the confirmed inbox entries and the deliveries, and stage
//     the new batches. A credit cannot fail, and creates its account if needed.
//  2. Apply the transfers in order. A payee in the same shard can spend the amount in the next transfer.
//  3. Append one batch to the stream of each credited shard, with one credit per payee.
//  4. Drop the outbox batches that the body's Acknowledged cursors cover.
//  5. Measure the load of the 256 slots from 256 * (height mod 16), sweep their holds, and their replay entries if that is due.
//
// Execute checks the parent, the payload, admission, the results and every derived header field. Validate checks
// what needs the root chain: block time, delivery proofs, witnesses, acknowledged cursors and backpressure. Build leaves out
// what would fail either. The caller verifies payer signatures.
//
// # Transfers
//
// A transfer that fails admission is not recorded and pays nothing. A block that contains one is invalid.
//
//   - Wrong network, no payee, a small-order payee, a zero amount or an overflowing total: The errors of
//     Transfer.Validate.
//   - The payer and id have an outcome earlier in the block, or in the replay table: ErrDuplicate.
//   - anchor_time is over 60 s before block time: ErrExpired.
//   - anchor_time is after block time: ErrAnchorAhead.
//   - The fees and account prices exceed max_charge: ErrChargeTooHigh.
//   - The witness lacks a proof: ErrPayeeUnproved.
//   - A proof is false or expired, or shows an absence before anchor_time: ErrUnusableWitness.
//   - The payer has no account in this shard: ErrUnknownPayer.
//   - The balance is below the fee: ErrFeeNotCovered.
//   - A payment to the bond address is part of a batch, or is not exactly the bond: ErrInvalidDeposit.
//   - A payee's shard is stalled or backlogged, its outbox is full, or a retiring shard has too many deposits: ErrDestinationBusy.
//   - The payer or a payee is in a frozen slot: ErrSlotFrozen; the leader holds the transfer until the move ends.
//   - The block or the shard's MaxTransferRate has no capacity left, or the block has 4 deposits: ErrBlockFull.
//   - No other reason applies, but a proof is of a later root block: ErrWitnessAhead.
//
// Build and CheckAdmission also answer ErrDestinationBusy while a slow shard's credit window is full. Voters do not check that.
//
// An admitted transfer pays Parameters.Fee for each payee. A payment below Parameters.AccountPrice to a new payee also
// costs that price, and no debit leaves less than it. If the balance covers the total, all payments apply. Otherwise none
// does, and the result is insufficient funds. Both results take the payer's next debit index, and enter the replay table.
// A transfer that only undecided credits would fund is left out instead (S23).
//
// The state decides whether a payee is new only if the shard owns its slot and has no staged credit for it, or if the
// payees table has it. For each other payee of a small payment, the transfer's protocol.Witness has a proof under a
// recent head of the payee's shard. Validate checks these proofs, and Execute uses their results. The head is that
// of one of the last 32 root blocks, and its shard has gained no slot since.
//
// From version 5 on, the payees table also remembers each run of an accounts table in which such a proof has shown a payee.
// Any account of a remembered run needs only a protocol.AccountLeaf, which is not part of the block. So Execute treats a payee
// that lacks a proof as existing, and voters check its leaf with ValidateLeaves.
//
// At every root height, account balances + the treasury + outbox credits beyond their destination's cursor = supply.
//
// # Holds (S30)
//
// Held funds stay in the payer's balance. The holds table has a record for each open hold, and the sum of each payer's
// holds, which no other debit may take. So an open, a void and an expiry move nothing, and a capture is an ordinary
// debit that the hold's record funds. A capture or a void that its hold does not cover is inadmissible: ErrUnknownHold or
// ErrHoldExceeded.
//
// # Replay table (S7)
//
// The block at height h sweeps the slots that it measures if floor(h / 16) mod 8 = h mod 8, and one of them has a sweep_time
// at least 30 s before block time. For each one that the shard owns and has not frozen:
//
//	watermark  = min(sweep_time, block_time - 61 s)
//	sweep_time = block_time
//	delete the entries with anchor_time + 60 s <= watermark
//
// An entry therefore outlives its transfer's validity by at least 61 s and at least 128 blocks. MaxTransferRate bounds the
// table, so nothing is evicted.
//
// The same signed bytes never execute twice, and an entry excludes every other body whose anchor is not after its
// execution. So a payer that has read its debits up to a block, and anchors at or before that block's time, never uses
// a key twice: an execution that it has not seen is later, and its entry outlasts the new body.
//
// # Credit streams (S8, S9)
//
// Each ordered pair of shards has a stream, a hash chain with digest' = H(digest, H(batch)). A delivery holds whole
// batches from the destination's cursor, the hashes of the later batches, and a path to the outbox root of a recent
// final header of the source. The destination extends its own stored digest, so only the next batches can verify.
// The source keeps a batch until the destination's cursor past it is final.
//
// # Snapshots
//
// A snapshot is each table in ranges of about 2,048 stored records, then one chunk per stream. A chunk verifies
// alone against the state root, which also authenticates its index and the chunk count. Chunks can be imported in
// any order. They code the balance and the debit count of an account as LEB128 integers.
package ledger
