// Package shard owns the certification of shard blocks: proposing, relaying, voting, timing out
// leaders and moving credits between committees. The root chain alone makes a block final (S3).
//
// A validator runs one replica for each shard that it serves or is about to serve, all on the shard
// loop.
//
// # A block
//
//  1. The leader builds a block when package proposer says so, signs it, and pushes its credits to the destinations'
//     leaders, which stage them. Package broadcast carries the block to the members.
//  2. A member checks every payer signature and credit proof, executes the block, fsyncs it and then votes (S1). It
//     votes once for each term and height, and at most 12 heights above the final head.
//  3. The leader aggregates the votes and sends the certified header to the root. A leader that lacks final credits
//     pulls them from several members of the source. It pulls again after each block that leaves some unapplied, and
//     answers need no buffer quota, so forged pushes cannot block a stream.
//
// When the root announces a successor, the leader proposes a closing block. The successor builds on it as soon as it
// has validated it, without waiting for its certificate, and resigns if the root records another closing block.
//
// # Slow machines
//
// A nominee whose own recent votes were slow declines its term (votemeter.go, L2). A member that is no candidate and
// misses 18 votes in a row only fetches final blocks, until its next trial or the next term (voter.go).
//
// # Censorship
//
// A member whose forwarded transfer is overdue escalates it to its committee. Each member checks the signature and
// admission itself, and sends the transfer to the leader. It judges only its own request, so false escalations
// cannot depose an honest leader. Requests bypass the leader's queue and block size limit, so an honest leader can
// include them under any load (inclusion.go). watchdog.go casts the timeout votes (L3).
//
// # Restarts
//
// Shard votes are not logged. A restarted validator first catches up with the root (S6). In a term that was
// announced before then, it votes only above the head at that time plus 12, which no earlier process can have
// reached, and it resigns instead of leading. An old or empty disk therefore causes no conflicting vote or proposal.
// While it abstains it votes to end the term, so a committee that needs its votes does not wait for a timeout.
package shard
