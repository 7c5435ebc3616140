// Package bench owns the load generator. It sends a schedule of payments through the public client in an
// open loop, measures their latencies, and checks the ledger against the outcomes that it was told.
//
// # History file
//
// salvora bench --history FILE records what its clients sent and received, so that another program can check the
// ledger's guarantees. The file holds one JSON object on each line, with its kind in type.
//
//   - Times that end in _us are microseconds since start_unix_us, on one monotonic clock.
//   - Every record has time_us, the time at which it was made.
//   - Accounts are development account indices, and amounts are decimal strings.
//   - A key whose value is zero, false or empty is omitted.
//   - A token is t1.ROOT_HEIGHT.SOURCE.DESTINATION.POSITION[.SLOT_VERSION].
//
// The order is start, the first audit, then send, status, read and order as they happen, then the second audit,
// account, assignment and end. A transfer's send precedes its statuses. A file without end is from an interrupted run.
//
// Type start:
//
//   - version, network, start_unix_us: Format version, network id and the origin of all times.
//   - shard_count, account_count, fee, account_price, supply: From the genesis file.
//
// Type audit:
//
//   - phase: before or after the load. after is absent if that audit could not finish.
//   - time_us, root_height, heights: When it ended, its root height and each shard's head there.
//   - account_count, balance_sum, supply: As in salvora audit.
//   - moved_slots: The owner of each slot that is not in its genesis shard.
//
// Type send:
//
//   - row: Number of the transfer, from 0.
//   - scheduled_us, time_us: When it was due, and a time just before its first transmission.
//   - id, valid_until_ms, amount: Signed fields; valid_until_ms is Unix time.
//   - from, from_shard, to, to_shard: Payer and payee, which can be the same account, and the shards that the client
//     took for their owners.
//   - more_payments: The further payments of a batch, each with to and amount.
//   - spends_credit: The transfer spends a credit that was just settled.
//
// Type status:
//
//   - row, time_us: The transfer, and when the client had verified the status.
//   - status, reason: With a verified proof: committed, settled, rejected, expired, conflict, pruned. Without:
//     unknown, pending, busy, refused, invalid.
//   - shard, height, root_height: The proving header of the payer's shard. The transfer executed at or before
//     height.
//   - tokens: Read tokens of a committed transfer: the payer's shard, then the payee's.
//   - settled_root_height: The root height at which the client proved settled.
//   - done, error: done marks the transfer's last record. With error, the client stopped waiting, and status repeats
//     the last one known.
//
// Type read:
//
//   - start_us, time_us: When a verified balance read started and returned.
//   - account, shard: The payer or payee of transfer row, which was committed before start_us, and the shard that
//     answered.
//   - row, tokens: That transfer, and its tokens, which the read had to reflect.
//   - balance, height, root_height: The balance in the shard's state at height, with its confirmed staged credits.
//   - held: The part of balance that holds reserve.
//   - confirmed: By source, the staged credits after the block's cursors that the balance includes.
//   - client, without_tokens: The reader, and whether it withheld the tokens of row.
//   - error: Set if the read failed; then there is no balance.
//
// Type order, for each call of PayOrder:
//
//   - row, client, start_us, time_us: Number of the call, its client, and when it started and returned.
//   - from, name, to, amount, more_payments: The payer, the idempotency key and the payments.
//   - status, settled_root_height, error: The result, as in type status.
//   - debit_index, valid_until_ms: Of the execution that the call reports.
//
// Type account:
//
//   - account, shard: One record for each genesis account that the run pays or debits.
//   - initial_balance, balance: Its balance in the first and second audit, with all final credits.
//
// Type assignment:
//
//   - epoch, hash, validators: An assignment hash, and the validators that reported it after the run.
//
// Type end:
//
//   - time_us: The run is complete.
//
// No reader is the client that sends the transfers. Reads overlap in time. The transfers of --spend-chains, --hold-chains and
// --order-chains have the rows after the workload's, and use accounts from index account_count on, which start empty. The send
// record of a hold's transfer has kind, and capture_key if that key signs it.
package bench
