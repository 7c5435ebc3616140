// Package adversary owns the faulty validators with which the lab tests the ledger.
//
// An adversary is an honest validator behind wrappers that drop, alter and add messages, so product
// code has no faulty branch. The wrappers use only the clock and random source of their host.Host, and
// are therefore deterministic in the simulator.
//
//	go test ./internal/lab/adversary                          # every behavior, simulated
//	salvora-lab scenario scenarios/colluders-45-forge.toml    # 200 processes
//	salvora-lab validator --config D/validators/1/config.toml \
//	    --behaviors forge-balances,withhold-votes --start-epoch 2 --colluders 1,2,3
//
// A validator is honest until its root chain reaches --start-epoch, so colluders switch on together. Behaviors can
// be combined. The simulator draws random combinations, and also runs twins: two validators with one key.
//
// # Behaviors
//
// Each entry gives the validator's action, and after the last semicolon the network's response.
//
//   - silent: Sends nothing, and leaves API calls unanswered; Times it out as a leader, bypasses it as a relay.
//   - equivocate-shard: Proposes two valid chains to two halves of the committee; colluders vote for both; The root
//     adopts one; the leader is penalized.
//   - equivocate-root: Proposes two root blocks; colluders notarize, finalize and nullify both; At most one is
//     notarized; the leader is penalized once a member holds both.
//   - forge-balances: Proposes a false state root or fee balance; colluders vote for it, and it claims a full
//     certificate; Honest members and the root refuse it.
//   - forge-signatures: Replaces one payer's signature in each block; colluders vote for it; Refused; the leader is
//     banned.
//   - forge-certificates: As root leader, includes a forged shard header; colluders vote for it; The view is
//     nullified.
//   - forge-credits: Raises the credits that it sends; The destination pulls them from other members.
//   - withhold-blocks: Gives its blocks to a bare quorum; relays and serves none; Members fetch them from an honest
//     signer.
//   - withhold-certificates: Collects votes and publishes no certificate; Backup collectors submit it.
//   - withhold-credits: Neither sends nor applies credits; Pull, or timeout.
//   - withhold-votes: Votes only for colluders' shard blocks, but still reports sample votes to keep its work share; Pays
//     while the honest members are a quorum.
//   - censor: Ignores a quarter of the payers and answers another quarter busy; Other members forward them, then timeout.
//   - censor-headers: As root leader, leaves out all that honest validators submit; Its monitors end its run.
//   - slow-leader, slow-root-leader: Delays its proposals to just within the timeout; Lateness adds up, and ends its
//     term or run.
//   - isolate-root-leaders: Sends the next root leaders nothing; No root leader is penalized for a timeout.
//   - false-omissions: As a monitor, accuses every honest root leader; Five reports halve a run.
//   - withhold-proposals: Proposes no shard block; Timeout.
//   - drop-forwards: Ignores forwarded transfers; Timeout.
//   - push-false-credits, stage-false-credits: Pushes or stages invented credits; The root never confirms them.
//   - stale-root-height: Builds on old root states, in which settled credits are undecided; It may reject no spend.
//   - fake-capacity: Looks faster than it is; Regular draws are uniform.
//   - false-load: Reports a false load; No rule reads it.
//   - any-leader-fault: Has one of the shard leaders' faults, by its index; As for that fault.
//   - never-propose: Votes and sends heartbeats at the root, but proposes nothing; Its run is nullified.
//   - false-timeouts: Votes to end each honest leader's term, and no colluder's; Needs seats - quorum + 1 votes.
//   - resign-in-turn: Proposes nothing, and votes to end its own term and each before a colluder's; The order is fixed.
//   - omit-votes: Reports only its own vote on sample blocks; Members report theirs.
//   - false-delays: Reports colluders as fastest and all others as slowest; Capacity is a median over leaders.
//   - mutate-messages: Sends copies of its messages, and signed blocks, with one altered field; No validator stops.
//   - lie-to-peers: Serves altered snapshots, blocks and committees, and invented root heights; Verified against
//     final hashes.
//   - lie-to-clients: Invents outcomes, replays old balances and heads, corrupts chunks and blocks; The client
//     verifies proofs and asks another node.
//   - flood: Sends the leaders replayed, mutated and falsely signed messages; Throttled.
//   - flood-requests: Sends the leaders well-formed, expensive requests; Quotas and fair queues for each peer.
//   - flood-invalid, flood-future, flood-truncated: Sends every honest validator every kind of message, with altered
//     fields, with later epochs, views, terms and heights, or cut short; Refused or dropped. The simulator does not draw these.
//   - forge-slot-fields, forge-slot-map, forge-slot-witnesses: Proposes blocks with a false slot report, executes against a
//     false slot map, or proves payees against a shard that does not own them; Members refuse the block.
//   - forge-slot-records: Imports false records, or signs a false copy; The digests differ, and a later import repairs
//     the records or the move is aborted.
//   - forge-slot-headers: Puts headers with false slot reports into root blocks, under implied or foreign certificates;
//     Refused.
//   - short-certificates: Submits its headers with one signer; The backups' copies are recorded.
//   - abandon-fragments: Sends one fragment of a large block, and then a small block for that slot; The reception lapses.
//   - late-delay-reports: Withholds its delay reports until the last rounds of an epoch; They are dropped if its keys change.
//   - stage-retiring-credits: Stages invented credits from a retiring shard; They are never applied, and snapshots still load.
//     The simulator draws these four and the forge-slot behaviors only with --changes.
//   - oversized: Sends 7 and 8 MiB messages and lists over their limit; Refused, or held within a byte quota.
//
// # Timed behaviors
//
// These are written NAME=DURATION, for example delay-blocks=200ms. They leave no proof, and the simulator does not draw
// them. salvora-lab simulate-scale --search PASSES varies their durations to maximize the worst committee's p99.
//
//   - delay-forwards, delay-staging, delay-root-headers: Handles forwards, credit pushes or root submissions late.
//   - delay-blocks, delay-certificates, delay-credits: Sends its shard blocks, certified headers or credit pushes late.
//   - delay-root-blocks, delay-root-certificates: Sends them late, as a root leader or collector.
//   - delay-votes, delay-relays: Sends its shard and root votes late, or all that it relays.
//   - censor-members: Delays the forwards of one member fewer than a timeout quorum.
//   - stop-blocks, stop-root-blocks: Sends only heartbeats from that time of each term or root run.
//   - hide-certificates: Holds its certified headers from that time of each term, until a successor proposes.
//   - silent-at-start: Accepts connections, but sends nothing for that time after each start, in any epoch.
//
// # Floods
//
// --flood-rate is the number of messages per second of each flooding behavior (default 100). oversized sends one
// message for every 500 of that rate.
//
// salvora-lab flood --dir D [--validators 1] [--rate 500] [--duration 30s] runs the same client flood against a
// local cluster. It connects from 127.0.0.2, so that validators can tell it from the honest load. That address
// exists by default on Linux only.
//
// salvora-lab flood-state --dir D [--accounts] [--rate 10000] [--addresses 1] sends valid transfers that enlarge one
// shard's replay table or accounts, from 127.0.1.1 and the following addresses, and prints their cost.
package adversary
