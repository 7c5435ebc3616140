// Package rootnode runs the root chain on one validator, whether or not it is a root member. It
// connects consensus to the root state machine, stores the final chain, distributes it to other
// validators, catches up from them, and carries local items to the root leaders.
//
// Items flow from the submitter to a leader's pool, and from there into the application's blocks.
// Final blocks come from the application or, through a peer's server, the follower's requests and the
// importer. Node commits them to the store and announces them.
//
// # Submitting items
//
// An item is a certified shard header, a vote report or a mover's readiness. A validator sends all
// its pending items to the current root leader and the next two, or 16 for a header. Each
// leader gets an item once, and again after every 3 final blocks that pass over it. A stalled root therefore receives no
// repeats. In the last 8 rounds of an epoch it also sends to the next epoch's first leaders, which are announced
// with the seed. Shard leaders and their next two successors connect to all of them ahead.
//
// A leader checks signatures only during its own run and the one before. Until then it stores the items, and
// checks only those that a block seems to omit (omission.go).
//
// It takes headers from any validator, reports with delays or several signers from the term's leader, and other
// votes only from their signer. It checks only the certificates that its block needs, once each, and votes as an aggregate, with bisection if that fails.
//
// With over 10 shards, the shards take turns to have their readiness and single sample votes included.
//
// An invalid header or leader report excludes its sender from that pool for the epoch. After an invalid vote, the
// pool ignores that sender's votes. Failed checks are limited between two final blocks. An item whose term is not
// yet final at the leader is not an error.
//
// # Distributing final blocks
//
// A follower is a validator outside the root committee. It subscribes at several root members, its sources, and each
// pushes one share of every block once it is notarized, and then its proof. It replaces a source whose shares or proofs are missing or late, and polls other
// peers while no block arrives. Followers open the connections, so they need no public address. Claimed heights have
// no effect. A machine that is too slow for that polls for a batch every 3 rounds instead, and casts no votes (importmeter.go).
//
// # Catching up
//
// A request states the sender's height, epoch and number of transitions. A transition is the proof of a closing
// block with the next root committee. The response holds up to 32 entries or about 128 KiB:
//
//  1. The next blocks, if the peer still has them.
//  2. Otherwise the next transitions, each verified against the committee that the previous one named.
//  3. Once the requester has those, a checkpoint: the state that opened the peer's epoch, verified against the
//     closing block.
//
// A requester that has been late for 16 rounds gets a checkpoint instead of over 32 blocks. It verifies one certificate for
// 8 blocks, decodes a body only after its proof, and takes no pushes until a peer has nothing more. Package requester
// chooses the peers, so one honest peer is enough. Starting from genesis assumes that no quorum of an old root committee
// has given away its keys.
//
// After a fork, a peer can supply the lost chain. A newer final block of another chain replaces the transitions beyond the head.
// It also restarts a validator that has only copied the lost blocks (copiedchain.go). Any other validator only reports it (lostchain.go).
//
// Update.SyncedHeight is 0 until the start-up poll (S6) has finished and a later block is final. It then stays at a
// height above every one that the validator can have seen before it started.
//
// # Recovery
//
// disk.go lists the files. Recovery loads the newest saved state and applies the blocks after it. Members make final
// blocks durable before they prune the vote log. Damaged data is quarantined and fetched again. Transitions are never
// pruned, because a client that starts from genesis needs all of them.
package rootnode
