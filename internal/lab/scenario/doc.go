// Package scenario runs fault scenarios on real validator processes under load. It owns the scenario
// file, the injection of faults, the collection of evidence for the checker, and the limits.
//
// # The file
//
// docs/testing.md has an example. An unknown key or a value out of range is refused before anything starts.
// Durations are strings with a unit.
//
//   - seed: Seeds the keys, the workload and the selectors. Timing and assignments still vary (default: 1).
//   - cluster.validators, .committees, .accounts: At most 1,000 validators (default: from shape).
//   - cluster.shape: Validators, committees and accounts: small (100, 4, 1 million), deep (1,000, 10, 7.5 million)
//     or wide (1,000, 40, 30 million).
//   - cluster.epoch, .round, .root_size, .hardware, .network: The flags of salvora cluster up (default: as there).
//   - cluster.handover: stop-and-copy selects the baseline handover (default: the product's).
//   - [[cluster.throttles]]: targets and hardware, as in the fault throttle, applied before the first start
//     (default: none).
//   - cluster.fee, .account_price, .outbound_only: The flags of salvora cluster up (default: 0).
//   - cluster.committee_size, .max_committees, .bond, .upgrade_notice: The flags of salvora cluster up (default: as there).
//   - cluster.joiners: Validators that the fault join adds (default: 0).
//   - workload.hold_chains: Payers that race split captures, a void and a payment of held funds against one hold after
//     the other (default: 0).
//   - workload.order_chains: Payers that race three clients for each order, and repeat earlier orders without a journal (default: 0).
//   - workload.spend_chains: Chains of batches that read and spend each credit once it is settled (default: 0).
//   - attackers.flood_rate: Messages per second of each flooding behavior (default: 100).
//   - client_flood.validators, .rate: The number of flooded APIs, from index 0, and the calls of each kind per
//     second at each (default: none).
//   - workload.name: retail or uniform (default: retail).
//   - workload.rate, .duration: Payments per second, in an open loop (required).
//   - workload.read_rate: Verified balance reads per second (default: 20).
//   - workload.validity: Time until a transfer expires (default: "30s").
//   - workload.start_epoch: The earliest epoch of the load. With hardware, committees are balanced only after each
//     cohort was assigned by measured capacity (default: 0).
//   - attackers.count, .behaviors, .start_epoch: Colluding validators, honest before that epoch (default: none).
//   - attackers.committee: The committee that holds all of them in start_epoch (default: any).
//
// Attackers in one committee come from the members that have not moved since genesis: up to 75% of its seats in
// epoch 1, 50% in epoch 2 and 25% in epoch 3. Package adversary lists the behaviors.
//
// # Flows
//
// Each [[workload.flows]] adds rate payments per second from from until until (default: the whole load). payers and
// payees replace the workload's distribution with count accounts that committee owns at genesis, after its first
// skip. This is one payer that floods committee 0:
//
//	[[workload.flows]]
//	rate = 10_000
//	from = "30s"
//	payers = { committee = 0, count = 1 }
//
// # Faults
//
// at counts from the start of the load, or from the start of epoch if the fault has that key. Such a fault fails
// unless its epoch starts during the load and is still open at at. Faults are listed in order of time, those with an
// epoch last. With on_settled, a fault waits until a spend chain has just proved a transfer from targets.committee
// settled. delay adds a wait after at and the previous fault, such as an await.
//
//   - kill: required; SIGKILL. Unsynced writes survive in the page cache; the simulator drops them.
//   - restart: optional; Kills and starts the targets. Without targets, starts every killed validator.
//   - pause: required; SIGSTOP.
//   - partition: required; Cuts the links between the targets and the selector peers (default: all others). Cuts add
//     up.
//   - heal: Ends every partition and pause.
//   - wipe: required; Restarts the targets with empty data directories.
//   - backup: required; Copies each target's data directory while that target is paused.
//   - rollback: Restarts every validator that has a backup from that backup.
//   - throttle: required; Sets the keys of hardware: class, cpu_cores, download_mbps, upload_mbps, send_delay.
//   - audit: Sums all balances in the background. It must finish before the next recovery, or else within 2 minutes.
//   - upgrade: required; Restarts the targets, one at a time, with the rules of package nextrules.
//   - join, exit: Registers and starts the joiners; requests the exits of the targets.
//   - await: Delays the later faults until the Condition until holds. With protocol_version, each validator that has not
//     been upgraded must stop and name that version.
//
// A recovery is a restart, heal, wipe or rollback.
//
// A partition behaves like a link that drops packets. Nothing fails before its own timeout, and after healing, data
// waits for TCP's next retransmission. Clients still reach every validator, so cut-off ones serve stale state.
//
// # Selectors
//
// A selector is resolved when its fault is due. Slow validators delay that by about 250 ms, or by up to 2 s during a
// root stall.
//
//   - role: all, shard-leaders, root-leader, root-members, movers (they change shard at the end of the epoch) or
//     sources (the strongest fifth of each committee). The root leader changes every 16 rounds, so on a slow
//     machine its run may have just ended.
//   - committee: Members of that committee.
//   - indices: A list of validator indices.
//   - share or count: A random sample of the validators that match all of the keys above.
//   - include: Selectors whose validators are always chosen. They count toward the sample.
//
// { share = 0.1, include = [{ role = "root-leader" }, { role = "shard-leaders", count = 1 }] } is a tenth of all
// validators, among them the root leader and one shard leader.
//
// # Limits
//
//   - resume_time: Within this time of the start of each recovery, every committee has paid another and been paid by
//     another, in settled payments that were sent after that start. Those payments queue behind the fault's backlog.
//   - min_reshuffles, max_expired: Bounds on reshuffle_count and expired.
//   - slot_moves.max_extra_wait: Bounds the latency, minus the run's median, of every payment from or to a slot that
//     is unresolved when that slot changes owner.
//   - slot_moves.max_moves_per_slot: Bounds how often one slot moves.
//   - slot_moves.min_audits: Runs that many audits at root heights where two shards hold a slot. Each must equal the
//     supply.
//   - slot_moves.intervals: Each bounds, from from until until, the busiest shard's settled payments over the mean
//     (min_load_ratio, max_load_ratio) and the moves (max_moves).
//   - [[limits.latency]]: settle_p99 bounds the worst payer or payee committee, over the payments due from from
//     until until. avoid_committee leaves out the payments from and to it, and avoid_flow those of the flow with
//     that index. An expired payment counts as 30 s or more.
//   - max_window_p99: Bounds the p99 of every 10 s window.
//   - max_slow_time: Bounds the span from the first to the last 10 s window whose p99 exceeds 3 s.
//   - invisible_reshuffles: The report's reshuffle_impact.invisible is true.
//   - max_switch_p99_ratio: Bounds the p99 around reshuffles divided by the p99 between them.
//   - max_attacker_term_share: Bounds the attackers' share of the terms. They must have lost work share, and have
//     failed a larger share of their terms than the honest validators, whose trust must be full.
//   - attackers_lose_work: Attackers have led fewer terms than as many honest validators of equal hardware classes, and
//     those that led have a lower work share.
//   - max_growth: Bounds each resource's use in the last quarter of the load, divided by that in the second quarter.
//     It applies to resident memory, disk, goroutines, open files and peer sockets, for the mean and the largest
//     validator. The block archive fills for a day, so the ratio applies to its growth per quarter, and to its size
//     divided by max_archive_mib. The limit needs a load of over 16 s.
//   - handover: See Handovers.
//   - changes: See ChangeLimits.
//   - health.max_queued_payments, .max_credit_backlog: Bounds on every committee's status, which is sampled twice a
//     second.
//   - [[limits.health.throughput]]: At least min_rate payments per second settle from from until until.
//   - health.repair: Within status_time of from, the status leads with committee and does not call it healthy. The
//     last 5 s window in which a committee's p99 exceeds 3 s ends within epochs reshuffles and as many epoch
//     durations, and at least 20 s before the load does.
//   - min_penalized: Number of validators with a penalty for proven misbehavior.
//   - max_penalty_delay: Time from an attacker's first provable message to honest validators, as the attacker
//     recorded it, until its penalty.
//   - min_trust, min_work_share: Scores of each running honest validator with at least 0.1 cores.
//   - min_capacity_correlation: Spearman correlation between capacity and hardware class.
//   - max_memory_mib: Largest resident set of any honest validator.
//
// # Checks in every run
//
//   - The history checker replays every final block against what the clients sent, received and read. It also gets
//     each audit, and the assignment hashes that honest validators report throughout the run.
//   - Every transfer ends settled, rejected or expired, and the final balances equal a replay of those outcomes.
//   - No validator exits by itself, and no honest one is penalized.
//   - Every running validator is ready within 30 s after the load, unless there are attackers or an unhealed
//     partition.
//
// --json prints the keys of salvora bench, with violations and passed, and these:
//
//   - faults: For each fault: action, start_ms, end_ms, targets, and resume_ms, audit or error.
//   - slot_moves: Each move with its extra_wait_ms, the load_ratios of the 10 s windows and of the intervals, and
//     the audits during moves.
//   - latency_limits: The counts and latencies for each limits.latency.
//   - handovers: The counts under Handovers, with download_seconds and catch_up_seconds.
//   - resources: With max_growth: up to 233 samples of each resource, as mean, median and max over the validators.
//   - health: With limits.health: the status samples; for 5 s windows, each committee's offered and settled payments
//     and the worst p99; for epochs, each committee's slow_members (under 0.1 cores or 10 Mbit/s down) and
//     slow_members_behind (not caught up at the epoch's end).
//   - checker: How many blocks, transfers, reads, audits, epochs, orders, upgrades and changes of shards were checked.
//   - offenders, max_penalty_delay_ms: The attackers that left a proof, and the longest time until a penalty.
//   - attackers, attacker_seats, penalized: Their indices; their number in each committee, by epoch; the penalized
//     validators.
//
// # Handovers
//
// The handover-*.toml files aim faults at downloads. The keys of limits.handover check that a fault really hit one.
// They count events in the logs of the honest validators.
//
//   - min_downloads: Finished downloads.
//   - min_resumed: Downloads that started with chunks from before a restart.
//   - min_rerouted: Downloads that finished after a kill removed one of their sources.
//   - min_invalid_chunks: Chunks that failed verification, in downloads that finished.
//   - min_late_movers: Epochs that a member began without the state of its shard.
//
// With cluster.handover = "stop-and-copy", a mover fetches nothing until its new epoch begins. Its committee then
// forwards no transfer until at most a tenth of the seats lack the state, or for half an epoch. scenario-plot draws
// throughput and p99 over time from up to four reports:
//
//	salvora-lab scenario scenarios/reshuffle-at-scale.toml --json > live.json
//	salvora-lab scenario scenarios/stop-and-copy.toml --json > stop-and-copy.json
//	salvora-lab scenario-plot --title "Shape deep" live.json stop-and-copy.json > handover.svg
//
// # Several machines
//
// Give every machine the same file, --hosts and --load-address, and a synchronized clock. With an index into --hosts,
// the command runs that machine's validators. With -1 it runs the load and the checks, and reports for all machines.
//
//	flags="--dir D --hosts a,b --load-address client:9000"
//	salvora-lab scenario FILE $flags --host-index 0    # on a; 1 on b
//	salvora-lab scenario FILE $flags --host-index -1   # on client
//
// The load starts when every machine is ready, and not before --load-time. The connections to --load-address carry
// only times and results, and have no authentication. Each machine resolves the selectors from its own validators'
// status, and applies the faults to its own validators. A selector that is due exactly at a reshuffle or a leader
// change can therefore differ between them.
//
// Without --load-address, give equal --genesis-time and --load-time. A machine that is not ready at the load time
// fails. Each machine reports its own faults, crashes, memory and handovers, and leaves its validators running until
// salvora cluster down. max_penalty_delay is refused. Without --load-time too, the only fault is audit, and the
// command returns as soon as the machine's validators are ready.
package scenario
