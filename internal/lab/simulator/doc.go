// Package simulator owns the seeded simulation of whole networks. It runs production validators on a
// simulated clock, network and disk, injects faults under client load, checks invariants at every
// step, then removes the faults and requires progress. One seed always gives one trace.
//
// # One seed
//
//  1. Configuration. 5 to 10 validators in 1 to 3 committees, epochs of 4 to 10 s, and one-way delays of 1 to 100
//     ms. Seeds also vary the root size, the fee, the credit backlog limit, the delay of background work and whether
//     a validator is outbound-only. One seed in 40 has 21 validators. In one seed in 4, a validator requests its
//     exit, a new one joins if there is no bond, and the faults last for at least six epochs.
//  2. Faults, under load, for 10 to 30 s. One seed in 40 runs for 150 s, which is long enough to prune replay
//     entries.
//  3. Healing. Every fault ends, but twins and adversaries stay active. Each of these must then happen within 60 s:
//     - a new transfer between each pair of shards settles (the recovery time); - every earlier transfer and read
//     has a proven result; - every honest validator is in a later epoch and reports that it is ready.
//     Only if a validator without its votes still waits for an adversary after that time, the run uses "validator
//     resume", and gets 60 s more. The summary counts these runs as operator-resume.
//     Beside an adversary, a step also gets 60 s more if new keys or an earlier I/O fault have restarted a validator meanwhile.
//  4. History check. internal/lab/checker compares what the clients sent and accepted with the final blocks.
//  5. Archive check. Each final block that an honest member has stored, and not lost since, is fetched within 60 s.
//
// Two clients send about three transfers a second among 12 accounts. These include overdrafts, validities shorter
// than a commit, reused ids and replays of old transfers. A client reads the payer's or payee's balance as soon as a
// transfer is committed. Transfers go through retry.Tracker, and each answer is verified from genesis with
// internal/core/receipt. Most payers are in one shard, which changes about every 8 s. In three seeds of four, load
// windows of at most 1 s turn that into slot moves. One seed in 5 adds holds, whose split captures race with their opens, voids and expiries.
//
// # Faults
//
// A seed enables a random subset of the kinds. A fault affects one validator, a shard's leader or successor, a
// committee, a random set or everyone. It lasts up to 4 s, or up to three epochs if it affects at most half of the
// validators. Faults overlap, and extra ones start just after term and epoch changes.
//
//   - packet-loss, duplication, reordering: Loses 2 to 60% of packets, repeats half, or delays them by up to 4 s.
//   - message-kind-loss: Loses every message of about a quarter of the message types.
//   - partition, one-way-partition: Separates the targets from the other validators.
//   - pause: Defers timers and messages while the clock runs.
//   - crash: Kills the process; unsynced writes survive.
//   - power-loss: Also drops or tears unsynced writes, file creations and renames.
//   - power-loss-during-write: The same, between two disk operations of one event.
//   - io-error, full-disk: Fails one disk operation, or writes past a limit. A failed process restarts after up to
//     250 ms.
//   - clock-jump: Moves the wall clock by up to 6 hours in either direction.
//   - empty-disk, old-disk, bit-flip: Restarts with only the keys, an earlier backup or damaged files.
//   - crash-at-STEP, partition-at-STEP: Cuts the power or the links of the leader or the whole committee of a move's
//     source or destination, at its step copy, freeze, seal or change.
//   - twin: Two honest processes share one validator's keys, and each peer reaches one of them or both.
//   - adversary: Colluders switch on 1 to 5 behaviors at epoch 0 or 1.
//
// Twins and adversaries also answer reads with old proofs.
//
// Faults stay within the security assumptions. Let f be the largest number below both a third of the root and half
// of a committee, after any exit.
//
//   - Twins and adversaries are at most 20% of the validators.
//   - They and the validators that have lost synced data total at most f. Such a validator counts until every shard
//     has a final block of a later epoch.
//   - At most f clocks are wrong by more than 200 ms.
//
// # Changes
//
// RunChangeSeed draws another configuration of 4 to 12 validators, and extends the faults until its changes have happened.
// In one seed of two, the extension has only the faults at steps and boundaries.
//
//   - 1 to 5 validators replace their keys. In one seed of two, all move to the rules of nextrules.
//   - In one seed of three, exits retire a shard, and joins may start it again. It may also start first. No fault begins while the
//     retiring shard has over 256 slots left after its first move.
//   - fault-at-BOUNDARY: Kills, pauses, cuts off, wipes or reverts those concerned, or everyone, within two rounds of new keys, new
//     rules, or a shard's start, deactivation or close.
//   - quorum-revert, in one seed of two: Reverts whole machines, with their keys, or wipes them. It spares only one running
//     validator with the last root block, and a voter of each shard block that is a head or can become one. No other fault occurs
//     until all have caught up, and no API answers a lookup until the root resumes.
//   - Adversaries also draw from adversary.ListChangeBehaviors.
//
// Each process accepts only the keys of its own registry, and exchanges its host.Probes with other peers.
//
// # Invariants
//
// These are checked on every root block, final shard state, signature and client answer, as it occurs.
//
//   - P1, S3: All validators finalize one root chain, and each header in it extends its shard's head.
//   - P2, P3, S7-S9: Each final block's results and balances equal those of a reference model. Only signed,
//     unexpired transfers execute, each once.
//   - P2, P4: Balances, the treasury and unapplied credits sum to the supply at every root height.
//   - P1: Each final shard state loads from its snapshot chunks.
//   - S3: Each proposal of an honest root leader applies, and has only valid signatures.
//   - P5: Live, restarted and resynchronized validators have one assignment hash for each epoch.
//   - S1, S5: When an honest validator signs a vote, the shard block or root vote is in the synced part of its disk.
//   - S2, S5: Each final certificate has a quorum. Root timestamps increase, and are at most 2.2 s ahead.
//   - S4: Every state that a validator serves, and every header that a client accepts, is final. settled never
//     precedes the credit.
//   - S5, S6: An honest validator signs no conflicting votes or proposals and gets no penalty, even after it loses
//     its disk. The one exception is a resumed member's nullify vote.
//   - S10: An honest validator's answers verify.
//   - S17: Only the owner debits an account, and no transfer touches a frozen slot. A slot changes owner only after
//     every credit from or to its accounts, and arrives with the balances of the model.
//   - S30: Each hold's record and each held sum equal the model's after every block. No hold is released within 15 s of its expiry.
//   - No core panics, stops without an injected I/O error, or refuses an honest peer's message.
//
// # Limits
//
//   - Handlers take no simulated time, and links have no bandwidth limit, so overload is not simulated.
//   - TCP, TLS and the HTTP API do not run. A validator's three event loops share one thread, so data races cannot
//     occur. salvora-lab scenario runs all of these in real processes.
//   - Votes use an insecure stand-in for BLS that detects a wrong message or signer set. Ed25519 and the beacon are
//     real.
//   - A joiner pays no bond, and a seed without changes has at most one join and one exit.
//   - The handshakes are a model: they have no byte budgets, and a process learns its ID and its next keys at no cost.
//   - Only captures have several payees, and a shard's accounts fit in one snapshot chunk.
//
// After a change to a format or consensus rule of an unreleased version, rewrite its recording:
//
//	go test ./internal/lab/simulator -run TestRecordingOfThisVersionReplays -record
package simulator
