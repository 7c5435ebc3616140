// Package rootchain owns the state machine of the root chain: each shard's final head and terms, the
// evidence behind scores, and the epochs with their assignments.
//
// A State is immutable. Applying a block returns a new State that shares every unchanged part, so
// any goroutine may read one, and tables indexed by validator are copied only when they change.
//
// # Implied certificates (S3)
//
// A root block omits a shard header's certificate if the next header is its child in the same term, unless it is a
// sample. A member therefore checks about one certificate per shard, however many headers have accumulated.
//
// The child's certificate has an honest signer. That member has validated, executed and fsynced every non-final
// ancestor (S1), and so has every other honest signer. The child's hash fixes those ancestors, and one term has one
// committee. So the child's certificate asserts all that theirs would.
//
// # Evidence
//
// A sample is a shard's first block in each SampleInterval (staggered by shard). Once final, it accepts vote reports
// for 3 LeaderTimeouts. The leader reports every vote, and a member that the leader omits reports its own vote. A
// sample counts in the epoch in which it closes. If the shard has then had no header for one LeaderTimeout, it does
// not count, because the same fault may have blocked the reports. A term that fails within half a TermDuration
// removes the probe delays that the leader has reported in that epoch.
//
// # Terms
//
// The root publishes each shard's next 8 terms, whose leaders follow the epoch's order of the candidates. It records a
// certified header of any published term that extends the head and does not lower the term number. So a committee
// changes its leader without the root, which learns of that from the successor's first header.
//
//   - The term has a block and getMaxTermDuration has passed, or the epoch has changed and half a TermDuration has:
//     The handover is due, and the leader's next block must be a closing block.
//   - That block is recorded: The term is complete. The successor's headers may follow in the same root block.
//   - A header of a later term is recorded: Each term before it has failed.
//   - The epoch has changed, a successor is penalized or (since version 5) absent, or a handover is about to be due: The successors of the previous epoch
//     and those that are no longer candidates are withdrawn. None is withdrawn while a handover is due.
//   - A first proof of the leader's misbehavior: The term has failed, and the next one starts.
//   - No header for 4 LeaderTimeouts (one more for each consecutive empty term, up to 8), across two root leaders, or a
//     stall in a term of the previous epoch: The term has failed, and 8 new ones replace its successors.
//
// Deadlines count root uptime: each root block adds the time since its parent, up to one RootTimeout. A root stall
// or a restart of the whole network thus advances a deadline by at most one RootTimeout.
//
// A failed term lowers its leader's work share, and never its trust.
//
// # Epochs
//
//  1. The closing block of epoch e - 1 freezes the scores.
//  2. The beacon signs the number e + 1. The hash of that signature seeds the assignment of epoch e + 1.
//  3. Movers download their next shard and report that they are ready.
//  4. Epoch e closes once it has the seed, EpochDuration has passed (less during a repair), no term of epoch e - 1
//     remains, and the movers are ready. The last condition has a deadline, but a served shard never passes to a
//     committee in which no quorum holds its state.
//
// Without a seed the epoch never closes, and payments and terms continue. The closing header commits to the next
// root committee and to the whole root state, from which a node can start without older blocks.
//
// # Operations
//
// An operation is a validator's signed request to the root. A block holds at most 8. Leaders spread those of 4 KiB
// or more, so that 55 dealings take about half an epoch. A block with an invalid payer signature and a false key
// share are a ban. Two votes or proposals for one height or view, of valid incarnations (incarnation.go), with one
// parent and timestamps within 4 s, are an equivocation, which costs the seat and Penalty.ComputeForfeit.
//
// A leader verifies at most 8 operations for a block: key dealings, then proofs and joins in turn with other
// requests, and last those of known forgers. It records each forger's first invalid operation, so no later leader
// spends a check on that sender while another one waits.
//
// Validators submit proofs of misbehavior by themselves. A collector compares each member's votes, and a root
// collector submits two conflicts per block. A shard member whose block was not adopted sends its recent proposal
// signatures to 4 random members, which finds a leader that gave each member only one of two blocks. A penalized
// validator loses its shard term and its root runs at once; its trust changes with the epoch. A nullify and a
// finalize vote for one view are not penalized, because a restored disk can cause both.
//
// # Seats (S13, S15)
//
// The block that opens epoch e changes only the cohort that is assigned for epoch e + 1. The seed of that assignment is
// released after the block is final, so nobody can choose a committee by timing a join or an exit. The steps are:
//
//  1. Remove the penalized members.
//  2. Remove those that requested an exit, while 75% of the genesis seats and the forgery bound remain.
//  3. Release those that were absent for a whole window, within the same limit. Released validators and those
//     excluded from the root total at most 10% of the registry. A development network also releases below 75%, one
//     validator at a time, if that lowers the root's quorum.
//  4. Admit waiting validators, joiners and returners alike in the order in which they began to wait: at most 1% of the
//     seats, or one. If the running validators would be under a root quorum of the seats, it needs a heartbeat in the last epoch,
//     and must not raise the root's quorum above them.
//  5. If the root holds all seats, omit as many new or non-voting validators from it as it has seats beyond 3f+1.
//
// A validator is absent if the root chain holds neither a vote nor a heartbeat from it for the whole window, while
// its committee produced at least one sample block per epoch on average. A machine that is only too slow to vote
// keeps its seat, but earns nothing. Neither slowness nor a release costs trust or any of the bond.
//
// A running validator sends a heartbeat four times in a short epoch while IsHeartbeatDue holds, or while its
// root state is older than that interval. Up to three peers receive it and submit
// it to the root, so the sender may lag by any number of epochs. A heartbeat puts a released validator back in the
// queue. The root refuses a heartbeat that was signed over a window of short epochs before the current epoch.
//
// The root refuses a banned validator's operations at once, and peers refuse its connections once its seat has
// ended. After a requested exit, both wait until the bond is unlocked. Connections also stay open until every shard
// has a final block of an epoch without that seat, because the validator may hold data that its successors lack.
// Without a ban, they also stay open for a day after the removal of the seat, while others copy the validator's archive.
//
// Exits and releases can raise the outbound-only share above half. Nobody can then become outbound-only until it
// falls.
//
// # Upgrades, keys and the number of committees (S26-S28)
//
// A closing block advances the Upgrade, installs approved keys, opens the epoch, advances the ShardPlan and then changes the
// seats. len(State.Shards) is the capacity; ListOpenShards returns the records that have terms and blocks.
//
// # The treasury
//
// The treasury is the part of the supply that the root chain controls. Every inflow and outflow is a counter in a
// shard header, so salvora audit computes it from the heads at one root height:
//
//		treasury = genesis bonds + sum over shards of (fees + deposited - paid_out)
//		supply   = account balances + credits in transit + treasury
//
//	  - Deposit: A transfer with one payment of exactly the bond to the bond address. Its block's header names the
//	    payer. No block admits any other payment to that address, so a mistake costs nothing.
//	  - Bond: The payer's join claims the deposit. Each validator of the genesis starts with a bond.
//	  - Refund: A deposit that no join claims returns to its payer after 4 whole epochs, or earlier if its shard has
//	    256 newer ones. A refused or repeated join therefore costs only the fee.
//	  - Reward: Each closing block divides the fees and forfeited bonds among that epoch's committee members, in
//	    proportion to their work share. The remainder of the division carries over.
//	  - Return: The bond returns 13 epochs after the seat ends: the cohort count, plus the window, plus one. The lock
//	    also lasts 5 full epoch durations.
//	  - Forfeit: A ban forfeits the bond at once, during that lock too. An equivocation costs its share when the lock ends.
//
// The root chain queues refunds, rewards and returned bonds for the payee's shard. A shard block is valid only if it
// applies the queued payouts from its cursor, up to 1,024, and the root checks the cursor and the sum in each
// header. Each payout therefore applies exactly once. A stalled shard delays only its own.
//
// # Slot moves
//
//   - Copy: The slots stay live. Relays of the source take turns to send their records, with proofs, to the
//     destination's leader. Each of its blocks imports about 32 KiB of what its state lacks; it ends when a final
//     block of the destination has caught up.
//   - Freeze: From this root height F, no block holds a transfer whose payer or payee is in the slots. Each header
//     of the source carries a digest of their records; it ends when every shard has a final block with root_height
//     >= F.
//   - Seal: The source applies its last credits. The destination imports the remaining difference, puts its own
//     digest in its header, and imports nothing more; it ends when the digests are equal, and final cursors cover
//     every credit that blocks below F sent to or from the source.
//   - Change: The root changes the owner, at root height C. The destination starts to serve the slots, and the
//     source deletes them; it ends when each shard's next block has applied the slot change.
//
// The records are every account, replay entry and slot record of the slots. Each slot change adds 1 to the slot
// version, which every shard header and every read token carries. The root postpones a freeze around an epoch
// switch, around a change of leader in the source or the destination, and while any head is late.
//
// The root aborts a move after 96 root blocks of copying, or 12 root blocks after the freeze. The source has deleted
// nothing by then, so it keeps the slots, and a slot change makes the destination delete its copy. A frozen move is
// also aborted if the treasury gets a payout for one of its accounts. An unclaimed deposit follows its slot.
//
// All state of a move is in the root state and in shard blocks, so a snapshot or a block log restores it at any
// step. A new leader of the destination continues with the next copy that it receives.
//
// # Safety of a slot move (S17)
//
//   - One debiting shard. The source debits a slot only below F, and the destination only from C. Imported records
//     are inert before that, because their slot record still names the source.
//   - Exact copy. Voters do not check that imported records are genuine. Each committee certifies the digest of what
//     it holds, and the root compares the two. A faulty leader of either shard can only make the move abort.
//   - No lost credit. Blocks below F credit the source, whose digest counts only once it has applied those credits.
//     Blocks from C credit the destination. Blocks between them hold no such credit.
//   - No false expired (S7). The source proves absence only in blocks below C, whose time precedes that of every
//     block in which the destination can execute the transfer. The destination inherits the replay entries and their
//     watermark.
//   - No false settled. The new owner's proof of an old outcome gives tokens for the new owner's streams. They say
//     nothing about the source's streams, which is why those are drained too.
//   - No stale read (S11). A read needs a header whose slot version is at least each token's. That excludes the
//     former owner for a write after the move, and every write before the move is in the copy.
//   - No double count. Two heads can hold one account. An audit counts the one in the shard that owns it by the
//     slots table of the head with the newest slot version.
//
// # Planning slot moves
//
// Each transfer adds one replay entry to its payer's slot, so the growth of that count is the slot's load. A block
// measures one slot in 16, and its header reports the 8 highest counts with the sizes of those slots. Voters derive
// the same report. Credits do not count: they are netted and need no signature check.
//
// The planner runs in the root state at the end of each load window.
//
//   - A shard becomes hot: After 3 consecutive windows above 1.5 times the mean rate.
//   - It stops being hot: After one window at or below 1.15 times the mean, below min_hot_rate, or with over
//     three quarters of its rate in one slot.
//   - A window is ignored: If it overlaps a move or the 8 root blocks after one.
//   - Destinations: Healthy shards below the mean, lightest first; one move each, and at most 4 at a time.
//   - Slots of a move: The hottest first, up to 32 slots and 1 MiB, until the source is down to the mean.
//   - A slot is skipped: If it would make the destination busier than the source, or take it above the mean as a
//     later slot of the move.
//   - Cooldown: A slot stays for 64 windows after a move, and for 8 after an aborted one.
//   - No move starts: While any committee is lagging, slow or stalled, or has not applied the previous change.
//
// A move needs a block from every shard, so one stalled committee stops all balancing. A slot above 1 MiB never
// moves. The planner does not see credits, so it can freeze the slot of a busy payee.
package rootchain
