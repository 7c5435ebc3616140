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
//  3. The leader aggregates the votes and sends the certified header to the root. If the root passes over it, or the
//     term times out, members send their votes to up to four successors too, which then submit the headers (backup.go).
//  4. A leader that lacks final credits pulls them from several members of the source. It pulls again after each block
//     that leaves some unapplied, and answers need no buffer quota, so forged pushes cannot block a stream. If a
//     source's credits miss staging, one of its backups pushes them for the rest of its term (staging.go). If they do at
//     most destinations, its members end that term.
//
// A member that is no candidate and misses 18 votes in a row only fetches final blocks, until its next trial or the
// next term (voter.go).
//
// # Changes of leader
//
// When a handover is due, the leader proposes a closing block. The successor builds on it as soon as it has validated
// it, without waiting for its certificate.
//
// A member that sees late service sends a TimeoutVote to the published successors (watchdog.go, L3). Any of them turns a
// quorum of recent votes into a Takeover (takeover.go). Members then vote for no further block of that term, and the
// next leader extends the highest block that it can certify. Nobody submits a header of that term which would displace its blocks.
//
// A leader whose blocks can no longer become final starts another attempt. That has a higher term number, so its
// blocks conflict with no earlier ones.
//
// # Timeouts (L3, L5)
//
// Times are for rounds of 250 ms, by the member's own clock. A member votes to end a term when the leader:
//
//   - has no connection, or is silent for 500 ms;
//   - passes over a transfer or a root height for 625 ms, or a credit for 1 s;
//   - has no certificate or block for 1.5 s, or no block for 750 ms under load; large blocks get up to twice as long;
//   - has staged the credits of under half of the sources for 2 s, or has pushed its own late to most shards.
//
// A refusal is no exemption. Root stalls and their backlog, inadmissible transfers, and the backlog of a payer that large
// blocks serve do not count. A member that cannot execute blocks as fast as they arrive (saturation.go) votes
// only against silence and late staging or pushes.
//
// The timeouts grow, up to four times, from the second consecutive term without a block. Those for blocks also grow
// after three short terms. The limit for a transfer doubles from the second consecutive late term, and falls again with
// faster service. It is six times as long, and refusals do not count, while blocks carry two thirds of the committee's
// measured capacity, or are full within 4 s of a takeover.
//
// After a false suspicion, a member doubles its silence timeout for that term. That timeout is also
// at least the last interval between root blocks, up to 2 s. The root's own deadline for a header ends no term in its
// first 16 root blocks. A term with a final block returns to the base timeouts after each TermDuration.
//
// # Restarts
//
// Shard votes are not logged. A restarted validator first catches up with the root (S6). An attempt names the root
// height at which it starts, and its blocks must have at least that RootHeight. In an attempt that started before the
// validator caught up, it proposes nothing, and votes only above the head at that time plus 12, which no earlier process
// can have reached. An old or empty disk therefore causes no conflicting vote or proposal. While it abstains it votes to
// end the term, so a committee that needs its votes gets a fresh attempt without the root.
package shard
