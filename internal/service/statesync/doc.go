// Package statesync owns a validator's durable shard data and its transfer between validators: the
// block log, snapshots, crash recovery, pruning, catch-up and the handover at a reshuffle (S16).
//
// Peers are never trusted. The root chain names each shard's head and checkpoints; blocks are verified
// backwards by hash from those headers, and snapshot chunks against their state roots. Everything runs
// on the shard loop.
//
// # Files
//
//   - shards/N/<segment>.log: Blocks of shard N in arrival order, final or not.
//   - shards/N/<height>.snapshot: The final state after the block at height.
//   - shards/N/download.partial: The chunks of an unfinished download.
//   - shards/N/*.damaged: A quarantined snapshot or log segment.
//   - shards/N/*.tmp: A snapshot being written; deleted at start.
//
// A block record holds a version, the header and the encoded body. A block is written and fsynced once, before the
// vote (S1). Finality is not stored: it follows from the parent hashes of any header that the root chain recorded.
// In a snapshot, chunk 0 holds a version and the header. The others are the ledger's chunks with their proofs, so
// they are served without decoding. A state is reported as final only when the files can rebuild it.
//
// Snapshots are written at checkpoints: height 0, the first block of each epoch and after 64 MiB of blocks, or half
// the size of a larger state. States are immutable, so the write runs in the background while blocks execute. It takes a step
// every 200 ms, for a third to a half of the handover period, at no less than 4 chunks per second. Each step frees
// the records that it wrote, and the file is fsynced every 4 MiB. Meanwhile, written chunks are served from the file
// and the others from memory. One write per shard runs at a time, and only the newest checkpoint waits for it. Both
// stay paced, and a late step is at most 1.5 times as large. A snapshot with a chunk that does not verify is discarded.
//
// The root chain records a shard's last three checkpoints. Every member holds one of them or a later state, and these members write
// the newest:
//
//   - The strongest tenth, and at least 4: Always.
//   - The cohort that is halfway between two downloads: An epoch has under 131,072 transfers.
//   - The two cohorts next to that one: An epoch has more, so that replaying it takes over a second.
//   - Any other: It would hold none of the three checkpoints or, above that load, of the last two.
//
// # Recovery
//
// A starting validator loads its newest snapshot, verifies it against its state root, and executes the stored blocks
// that lead to the root chain's head. A snapshot above that head waits until the root chain has caught up. Loading
// and execution run off the event loop, one block at a time, so the validator keeps voting in its other shard.
//
//   - Torn or damaged block record at start: Its segment is quarantined and truncated there; later segments stay.
//     Each intact block of the quarantined file is stored again once it proves final. Missing blocks are fetched.
//   - Torn or damaged record in a log opened with OpenLog: The log is truncated there, later segments included.
//   - Damaged snapshot: It is quarantined until a replacement is durable, and its intact chunks are served. An older
//     snapshot is used if there is one. Otherwise each start reads it again, and a download fetches only the other chunks.
//   - Damage found while running: The record is not served. The current state is written as a new snapshot. If the
//     shard stalls before its next checkpoint, so is its head, which peers try after the checkpoints.
//   - A read that fails with EIO: It counts as damage.
//   - Other I/O error, failed fsync, full disk: The validator stops without voting, and recovers at the next start.
//   - Intact file of another format version or network: The validator refuses to start and keeps the file.
//
// # Pruning
//
//   - Snapshots: The newest complete one; in a committee of up to 4, also that of the previous checkpoint.
//   - A snapshot that a peer is syncing from: For a lease of 20 s after each request, up to a maximum age.
//     Only the newest three are leased.
//   - Blocks that this validator must archive: Until their segment is durable, even in a shard that it has left.
//   - Final blocks: From the oldest kept snapshot, and at least from the previous checkpoint.
//   - Non-final blocks: Until their term ends, or another block is final at their height.
//   - A shard that the validator has left: Until a block of a later epoch than all of its data is final (S16).
//
// Each deletion waits for a random time of up to a quarter of the spread, which is two thirds of an epoch and at
// most a minute. A shard therefore normally takes one snapshot, two during a write, and one to three epochs of
// blocks. If abandoned blocks outweigh the kept ones by 8 MiB, as in a stalled shard, the kept blocks are copied to
// the end of the log and the old segments are deleted.
//
// # Catch-up
//
//   - BlockRequest{Shard, Height, Hash, Count}: Up to 256 headers, from that block backwards. If Count is at most
//     32, also their bodies up to 256 KiB, or one larger body.
//   - ChunkRequest{Shard, Height, Index}: One chunk of the snapshot at Height.
//
// Blocks are requested by hash, so a peer can serve a block that it voted for without knowing that it became final.
// A short gap takes one request. A long gap is first resolved into headers, and its bodies are then fetched in
// parallel. A voter waits one to two rounds before it fetches the newest blocks, because their proposals are
// normally in transit.
//
// A validator downloads a state when:
//
//   - it has no state (at height 0 it first tries its local genesis state);
//   - executing its missing blocks would take longer than downloading a recent state;
//   - it lacks blocks below the previous checkpoint, which peers have pruned; or
//   - it has been below the newest checkpoint (or a stalled shard's head) for 8 s, or for as long as its latest
//     download took, and has not cut its lag by 1/32.
//
// The members of a loaded shard keep in memory its final state at each 16th root block: the last two, and up to four more while
// peers request them. A member or a late mover downloads the newest of those, which leaves it seconds of blocks to execute. A paced
// mover downloads the newest checkpoint, as does any validator once that state is refused, or if it has over 256 MiB.
// A download that began on an old root state starts again when the root's time has gained 3 s on the local clock, or 10 s
// if it has chunks. While a member downloads a recent state, the sync of its next shard waits.
//
// A download stays on its checkpoint while chunks arrive. After 3 s with a refusal and fewer than 3 chunks, it tries
// the checkpoints in turn, newest first. A partial download of the newest one is given up only after 9 s without a
// chunk.
//
// Each verified chunk is appended to download.partial, and the complete file becomes the snapshot. After a restart,
// the stored chunks are verified again and only the missing ones are requested, if the root chain still records
// that checkpoint.
//
// Sources. A shard sends its first twelve chunk or block requests to different peers. A download adds one at each
// peer for every 48 chunks of the snapshot, up to 600 KiB. Package requester chooses the peers, and tries new ones in this order:
//
//  1. The term's committee by capacity: the snapshot writers of its stronger half, the rest of that half, and the
//     others. In the first two groups, the strongest fifth goes first.
//  2. The assigned committee, and the last two that certified a block.
//  3. The leader and outbound-only members.
//
// Once all of them have failed, half of the attempts go to any validator. Invalid data counts as misbehavior of its sender.
//
// Serving is limited to 16 MiB/s for one peer and 64 MiB/s in total, shared equally between the active peers. A peer
// over its share gets a Busy response. These messages have the lowest send priority.
//
// # Slow machines
//
// These rules apply only while the shard is not stalled and its newest block holds a transfer. A stalled or idle
// shard gets every member's data and votes. No sync is suspended while the next committee lacks a quorum of holders, or after 3 s
// without a final block.
//
//   - A member's capacity is below half of its committee's median: It answers chunk requests with Busy.
//   - At its best rate of the last 9 s, a download would take longer than a rotation (4 epochs): The sync is
//     suspended.
//   - Two downloads in a row did not lead to the head, or one after a suspension or before the end of a seat: The sync is suspended.
//
// These apply without load too, unless the shard is stalled or an overdue epoch waits for its holders:
//
//   - rootchain.State.IsTooWeak holds for the validator, and it is not near the head: It starts no sync.
//   - Its capacity is weak, perhaps by unanswered probes, and a download takes over an epoch: The sync is suspended until
//     that capacity, or the latest measurement by a leader, rises.
//   - It follows the root chain in batches (Update.IsSlow): The sync is suspended until it stops doing so.
//
// A validator that does not sync is light until it reaches the head: it frees its download, requests and executes
// nothing, and follows only the root chain. A suspension lasts one short epoch, and doubles each time up to 64. It carries
// over to the next seat, and ends if the shard's rate falls by a quarter.
//
// # Handover
//
//  1. A mover opens its next shard when the next assignment is known. Just after an epoch change it waits for that epoch's
//     checkpoint, so that it need not replay the previous epoch: up to one leader timeout, or while the shard commits transfers.
//  2. It downloads the snapshot and fetches the later blocks meanwhile. It then follows the final blocks with about one request
//     and one fsync per root block. Its chunk requests are paced, at no less than 4 chunks per second, to end in the second half of the
//     epoch's spread. A large state gets 3 MB/s instead, for up to a quarter of the epoch. A late mover and a current member download at full speed.
//  3. During the first three quarters of the epoch, the members of each next committee connect to each other.
//  4. From two leader timeouts before the end of the epoch, the relays of the committee send each proposal
//     on to the movers, except those that lack the state and have asked to be omitted. They therefore hold the
//     closing block, and vote on the new epoch's first block.
//  5. Each validator sends its unresolved transfers to the successor, which skips those that a non-final block
//     holds.
//  6. The epoch ends when at most 10% of each next committee lacks the state, or at a deadline if a quorum of each
//     holds it. It does not wait for movers below half of their committee's median capacity, if all the other
//     members are ready and form a quorum. Without a quorum, it ends 8 short epochs late.
//  7. A leaver stops following its old shard but keeps serving it. If it has no snapshot of a current checkpoint,
//     for example after a crash, it replays its blocks to write one.
//  8. When a block of a later epoch is final, a quorum of that committee holds the state, and the leaver deletes its
//     copy.
package statesync
