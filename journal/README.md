# Journal

Each file says what the problem was, which options were tried, and why one was chosen. Figures belong to the commits that they name; [docs/](../docs/) describes today's product.

Start with the [baseline](baseline.md), the [runs on 1,000 processes](experiments/large-runs.md) and [format 4](decisions/format-4.md).
`experiments/` also holds the scripts of the measurements, and the patches of rejected designs.

## Decisions

- [An existing payee costs no account price](decisions/account-price-of-existing-payees.md)
- [Admission: one table, one route, one queue](decisions/admission.md)
- [How long a restart waits for a silent validator](decisions/answer-timeout.md)
- [The assignment rule](decisions/assignment-rule.md)
- [Draining a backlog](decisions/backlog-drain.md)
- [Beacon key generation](decisions/beacon-key-generation.md)
- [Aligned shard blocks](decisions/block-alignment.md)
- [Block dissemination](decisions/block-dissemination.md)
- [One controller for block size and timing](decisions/block-size.md)
- [BLS verification](decisions/bls-verification.md)
- [Bounded state](decisions/bounded-state.md)
- [Measuring capacity, and the limiter that tests it](decisions/capacity-measurement.md)
- [The Go client is one package for each job](decisions/client-layout.md)
- [The client's retries](decisions/client-retries.md)
- [The client's window: one controller](decisions/client-window.md)
- [A changing number of committees](decisions/committee-count.md)
- [Complete histories: two account proofs and the events between them](decisions/complete-histories.md)
- [Confirm, then sign](decisions/confirm-then-sign.md)
- [Conflicts across a revert (K32)](decisions/conflicts-across-a-revert.md)
- [Connection limits](decisions/connection-limits.md)
- [Correlated penalties](decisions/correlated-penalties.md)
- [Cross-committee settlement](decisions/cross-committee-settlement.md)
- [Intact records of damaged shard files](decisions/damaged-shard-files.md)
- [Credits after finality, or from certified blocks](decisions/early-credits.md)
- [Choice of entry nodes, failover and backlogs](decisions/entry-nodes.md)
- [Exactly-once orders without local state](decisions/exactly-once-orders.md)
- [Fairness before the leader's queue](decisions/flood-fairness.md)
- [Flow control under overload](decisions/flow-control.md)
- [Forgeries during slot moves](decisions/forged-slot-moves.md)
- [Detecting a fork at the client](decisions/fork-detection.md)
- [Format 4](decisions/format-4.md)
- [A gateway of chosen accounts](decisions/gateway-accounts.md)
- [Gateway: verifiable feeds without a seat](decisions/gateway.md)
- [One signed head poll before a halted root resumes](decisions/head-poll.md)
- [Shard headers of a lost chain](decisions/headers-of-a-lost-chain.md)
- [History that outlives an outage](decisions/history-archive.md)
- [Orders, holds, upgrades and closing shards in the history checker](decisions/history-checker-of-format-4.md)
- [Holds](decisions/holds.md)
- [Choosing leaders and relays](decisions/leader-choice.md)
- [Judging a shard leader](decisions/leader-judgment.md)
- [The leader's queue: choose at block time, and look up nothing](decisions/leader-queue.md)
- [Recovery from faulty leaders](decisions/leader-recovery.md)
- [Takeover inside the committee](decisions/leader-takeover.md)
- [An existing payee's proof stays outside the block](decisions/leaves-outside-blocks.md)
- [Ledger state](decisions/ledger-state.md)
- [The CPU budget of a light validator](decisions/light-validator-budget.md)
- [One quota and one rate limiter](decisions/limiters.md)
- [Live upgrades](decisions/live-upgrades.md)
- [Load generator](decisions/load-generator.md)
- [Halts of over a day](decisions/long-halts.md)
- [A working shard leader stays](decisions/long-terms.md)
- [Migration between formats](decisions/migration.md)
- [Proofs of misbehavior](decisions/misbehavior-proofs.md)
- [A move after a fork or a lost shard](decisions/move-after-a-fork.md)
- [When a move to a new genesis stops](decisions/move-preconditions.md)
- [Bonds, rewards and seats on a live network](decisions/open-membership.md)
- [Output files and decimal commas](decisions/outputs-and-amounts.md)
- [Recovering from an overload](decisions/overload-recovery.md)
- [Admission under overload](decisions/overload.md)
- [Owner keys](decisions/owner-keys.md)
- [The states of a paid request and of its hold](decisions/paid-request-states.md)
- [Paid requests](decisions/paid-requests.md)
- [`salvora pay` on idempotency keys](decisions/pay-by-key.md)
- [A payout's version is in the ledger](decisions/payout-markers.md)
- [Payouts that never pay twice](decisions/payouts.md)
- [One peer requester](decisions/peer-requester.md)
- [Peer transport](decisions/peer-transport.md)
- [A proof that a restart is no revert](decisions/proof-of-continuity.md)
- [The age of a read](decisions/read-age.md)
- [Which ways to pay twice or lose funds are bugs](decisions/remaining-double-payments.md)
- [Request routing and proofs for clients](decisions/request-routing.md)
- [Three ways around the head poll](decisions/restart-recheck.md)
- [Getting headers to the root and final blocks back](decisions/root-distribution.md)
- [Root failure handling](decisions/root-failure-handling.md)
- [A root committee finalizes shard headers](decisions/root-finality.md)
- [Fixed cost and latency of the root](decisions/root-fixed-cost.md)
- [Long root runs](decisions/root-long-runs.md)
- [The root's cost and pace on ordinary CPUs](decisions/root-pace.md)
- [Restarting a validator](decisions/root-restart.md)
- [Root views with 40 shards](decisions/root-views.md)
- [Saturated members, and who follows a failed leader](decisions/saturated-members.md)
- [Shard certification](decisions/shard-certification.md)
- [Certification latency under load](decisions/shard-latency.md)
- [Signature verification](decisions/signature-verification.md)
- [Real load sizes in the simulator](decisions/simulated-load.md)
- [Simulator: changes under faults](decisions/simulator-changes.md)
- [Simulator: what to run, and what to check](decisions/simulator.md)
- [Slot moves](decisions/slot-moves.md)
- [Detecting and repairing a slow committee](decisions/slow-committees.md)
- [Leaders in a mostly slow committee](decisions/slow-leaders.md)
- [Staged credits, confirmed by the root](decisions/staged-credits.md)
- [Health from stale figures](decisions/stale-health.md)
- [Shard storage and state sync](decisions/state-sync.md)
- [Term handover](decisions/term-handover.md)
- [Trust from votes and proofs](decisions/trust-from-proofs.md)
- [Trust of slow machines](decisions/trust-of-slow-machines.md)
- [Wallet synchronization](decisions/wallet-synchronization.md)

## Experiments

- [Every kind of faulty message to every role](experiments/all-role-flood.md)
- [Attacks on the assignment rule](experiments/assignment-attacks.md)
- [Attack and handover scenarios on format 3](experiments/attack-and-handover-scenarios.md)
- [Timelines of an attack](experiments/attack-timelines.md)
- [Attacks on 1,000 processes](experiments/attacks-on-1000-processes.md)
- [Why mean capacity exceeds 5%](experiments/capacity-balance.md)
- [Tests that format 3 replaced](experiments/changed-tests.md)
- [One committee against CometBFT](experiments/cometbft-comparison.md)
- [Why a loaded committee collapsed](experiments/committee-collapse.md)
- [The peak rate of one committee](experiments/committee-peak.md)
- [Compatibility of format 4](experiments/compatibility-of-format-4.md)
- [Review of the rebuilt core](experiments/core-review.md)
- [What the fixes of format 3 cost](experiments/cost-of-format-3.md)
- [A validator's CPU time in shape `wide`](experiments/cpu-in-wide.md)
- [Fault scenarios on real processes](experiments/fault-scenarios.md)
- [Faulty validators, and what they found](experiments/faulty-validators.md)
- [The last checks of format 3](experiments/final-checks-of-format-3.md)
- [Commit 63b044f on one machine](experiments/final-single-machine.md)
- [The first fixes after format 4: scripts and costs](experiments/first-fixes-after-format-4.md)
- [Why other payers wait 38-41 s in `flooding-payer`](experiments/flooding-payer-bottleneck.md)
- [Results of format 1](experiments/format-1-results.md)
- [Simulating 4,000 validators, and the limit at 400 committees](experiments/full-size-simulation.md)
- [The cost of a handover](experiments/handover-cost.md)
- [History checks of version 5 on 1,000 processes](experiments/history-on-1000-processes.md)
- [Episodes of the hottest committee](experiments/hot-committee.md)
- [The hottest payer's committee](experiments/hot-payer.md)
- [The CPU time of a hot committee](experiments/hot-voter.md)
- [Independent check of format 4](experiments/independent-check-of-format-4.md)
- [Independent check of restarts and check groups](experiments/independent-check-of-restarts-and-check-groups.md)
- [Independent check of takeovers, holds and restarts](experiments/independent-check-of-takeovers-and-holds.md)
- [Checking the promises independently](experiments/independent-checking.md)
- [The second design on 1,000 processes](experiments/large-runs.md)
- [Room for 300 million accounts](experiments/large-states.md)
- [Version 5 at its limits, on 1,000 processes](experiments/limits-of-version-5.md)
- [A member's cost for each transfer](experiments/member-cost.md)
- [How soon a member returns, and a hot committee under packet loss](experiments/member-return.md)
- [Memory and disk of a validator](experiments/memory-and-disk.md)
- [The reproduction scripts of earlier testers, on format 4](experiments/old-reproductions.md)
- [Payments and payouts under faults](experiments/payer-faults.md)
- [Size of the payment path](experiments/payment-path-size.md)
- [Power loss on every machine](experiments/power-loss.md)
- [A quarter of the machines cut off: which feedback loops are real](experiments/quarter-cut-off.md)
- [Commit 7822c169 against earlier versions and CometBFT](experiments/release-comparison.md)
- [The reproduction scripts on version 5](experiments/reproductions-on-version-5.md)
- [Reshuffles with 1,000 validators](experiments/reshuffle-at-scale.md)
- [A power loss of 1,000 validators](experiments/restart-at-scale.md)
- [Results before the release of format 4](experiments/results-before-the-release-of-format-4.md)
- [Review of the fork fixes and of the replaced tests](experiments/review-of-fork-fixes.md)
- [Roofline of a committee member](experiments/roofline.md)
- [The hops of a root view on busy hosts](experiments/root-hops.md)
- [The root under load](experiments/root-overload.md)
- [The root's path: what could be removed, and what could not](experiments/root-path.md)
- [Disabling each safety check](experiments/safety-mutations.md)
- [Review against the safety rules](experiments/safety-review.md)
- [Scenarios that failed on the second design](experiments/scenario-failures.md)
- [Every scenario on format 4](experiments/scenarios-of-format-4.md)
- [Three scenarios of version 5, with d197c9fd as the control](experiments/scenarios-with-controls.md)
- [The cost of a single call](experiments/single-call.md)
- [Sleeper strike](experiments/sleeper-strike.md)
- [Attackers that serve slowly](experiments/slow-service-attacks.md)
- [Speed gains on an idle machine](experiments/speed-gains.md)
- [Independent review of staged credits and archived outcomes](experiments/staged-credits-review.md)
- [Review of style and duplication](experiments/style-review.md)
- [Where the slowest payments spend their time](experiments/tail-latency.md)
- [60,000 transfers/s with 1,000 validators](experiments/throughput-at-scale.md)
- [Where the time goes](experiments/time-breakdown.md)
- [CPU per transfer outside the ledger](experiments/transfer-cost.md)
- [Calls that a user waits for](experiments/user-latency.md)
- [CPU of a validator at 40 shards](experiments/validator-cpu.md)
- [Version 5 against d197c9fd on one machine](experiments/version-5-on-one-machine.md)
- [Waiting for a block](experiments/waiting-for-a-block.md)
- [The worst committee's p99](experiments/worst-committee.md)

## Bugs

- [U26: a buyer failed after its clock went back or a fee rose, and ignored its signal](bugs/bug-U26-buyer-clock-fee-and-signal.md)
- [U4: one flipped bit cost a whole archive segment](bugs/bug-U4-damaged-segment.md)
- [TypeScript sent a transfer without its fees to a network that began at version 5](bugs/bug-charge-check-of-a-new-network.md)
- [Two peers made every validator refuse every payment](bugs/bug-cheaters-1-peers-exhaust-quotas.md)
- [cheaters-10: fast blocks make honest validators suspend themselves](bugs/bug-cheaters-10-fast-blocks-suspend-validators.md)
- [cheaters-11: one faulty leader still suspends validators if rounds are long](bugs/bug-cheaters-11-one-paced-leader.md)
- [cheaters-12: forged block shares exhaust a follower's memory](bugs/bug-cheaters-12-forged-block-shares.md)
- [Unsigned root blocks decoded to 55 times their size](bugs/bug-cheaters-2-decoded-root-bodies.md)
- [A faulty leader's empty credit batches took over 1 GiB of a member's memory](bugs/bug-cheaters-3-empty-credit-batches.md)
- [Batches that repeat a transfer took a validator out of memory](bugs/bug-cheaters-4-repeated-transfers.md)
- [Proofs of branch nodes took a validator out of memory](bugs/bug-cheaters-5-trie-branch-nodes.md)
- [cheaters-6: Padded snapshot chunks exhausted a mover's memory](bugs/bug-cheaters-6-padded-chunks.md)
- [cheaters-7: A fifth made gateways report archived blocks as pruned](bugs/bug-cheaters-7-false-segments-give-pruned.md)
- [cheaters-8: one member made every honest shard leader lose trust](bugs/bug-cheaters-8-excluded-transfers-cost-trust.md)
- [cheaters-9: relayed head queries turned a stall into a halt](bugs/bug-cheaters-9-relayed-query-flood.md)
- [A holder that claims a lost block delayed the copy of earlier blocks](bugs/bug-claimed-block-hides-earlier-blocks.md)
- [client5-1: after a fork, a shared journal pays an order twice](bugs/bug-client5-1-shared-journal-hides-fork.md)
- [client5-2: a cursor of a lost chain skipped live payments](bugs/bug-client5-2-cursor-of-a-lost-chain.md)
- [client5-3: a repeated gap kept a feed spinning](bugs/bug-client5-3-repeated-gap.md)
- [client5-4: a statement waited for credits from after its period](bugs/bug-client5-4-statement-waits-for-later-credits.md)
- [client5-5: `history --reference` omitted the earlier networks](bugs/bug-client5-5-reference-search-after-a-move.md)
- [`IsRepeat` was false twice for one order](bugs/bug-client5-6-repeated-order-is-no-repeat.md)
- [client5-7: the cursor that skips `pruned` never resumed a busy feed](bugs/bug-client5-7-skip-cursor-of-a-busy-feed.md)
- [client5-8: a statement blamed credits that had settled](bugs/bug-client5-8-statement-blames-settled-credits.md)
- [A replayed page skips payments](bugs/bug-clients-1-replayed-page.md)
- [clients-11: a stalled shard made a gateway refuse the payments of healthy ones](bugs/bug-clients-11-batch-holds-quota.md)
- [clients-12: a gateway stayed on a first `--url` that answered `busy` or nothing](bugs/bug-clients-12-gateway-stays-on-first-url.md)
- [clients-14: a payout row whose expiry v0.1.0 had proved was unknown after the upgrade](bugs/bug-clients-14-proved-expiry-unknown-after-upgrade.md)
- [clients-15: a gateway's batch called a transfer expired that had settled before a move](bugs/bug-clients-15-gateway-batch-false-expiry.md)
- [clients-16: one validator that altered epoch transitions blocked every command through a gateway](bugs/bug-clients-16-gateway-repeats-altered-reads.md)
- [clients-17: a read missed an order that its client had repeated](bugs/bug-clients-17-repeated-order-without-tokens.md)
- [A conflict was shown as expired](bugs/bug-clients-2-conflict-shown-as-expired.md)
- [Replayed root blocks of any age passed for the present](bugs/bug-clients-3-replayed-root-blocks.md)
- [clients-4: a TypeScript feed with a null cursor never yielded](bugs/bug-clients-4-null-cursor.md)
- [clients-5 to clients-9: a gateway relayed each stream message as a call](bugs/bug-clients-5-gateway-stream-as-batches.md)
- [clients7-1 and clients7-2: an invalid chunk header or an HTTP/2 reset made a handler's work free](bugs/bug-clients7-free-work.md)
- [Payouts without a name affect each other](bugs/bug-clients7-unnamed-payouts.md)
- [consensus4-1: a delay report of replaced keys halts a small root](bugs/bug-consensus4-1-stale-delay-report.md)
- [consensus4-2: two ordinary accounts make a validator allocate gigabytes](bugs/bug-consensus4-2-inbox-proofs-exhaust-memory.md)
- [consensus4-3: one invented staged credit makes a shard's snapshots unloadable](bugs/bug-consensus4-3-staged-credit-breaks-snapshots.md)
- [copied-lost-chain: a validator copied a lost chain and was never ready](bugs/bug-copied-lost-chain.md)
- [core11-1: withheld finalize votes raised the root's timeout to its maximum (partly open)](bugs/bug-core11-1-withheld-finalizations-raise-timeout.md)
- [core11-2: a validator that had lagged spent its reserved heartbeat](bugs/bug-core11-2-lag-spends-reserved-heartbeat.md)
- [core5-1: a faulty member submits the transfer of an `AwaitStatus` call](bugs/bug-core5-1-await-status-is-submitted.md)
- [core5-2: a shard leader's short certificate makes honest root leaders lose their runs](bugs/bug-core5-2-short-certificate-ends-root-runs.md)
- [core5-3: one fragment keeps a committee's movers from syncing](bugs/bug-core5-3-abandoned-fragment-blocks-movers.md)
- [core5-4: invented credits evicted the archives](bugs/bug-core5-4-invented-credits-evict-archives.md)
- [core5-5: no backup helped while most leaders withheld their headers](bugs/bug-core5-5-every-leader-withholds.md)
- [core8-1 and core8-2: a rolling restore lost history, and left no state to download](bugs/bug-core8-recent-states.md)
- [dashboard4-1: the dashboard called a network with payments idle](bugs/bug-dashboard4-1-sparse-load-shown-as-idle.md)
- [dashboard4-2: a gateway with chosen accounts denied a committed transfer](bugs/bug-dashboard4-2-transfer-of-another-account.md)
- [dashboard4-3: a hold's open and void had no amount and no payee](bugs/bug-dashboard4-3-hold-without-amount.md)
- [dashboard4-4: "0 terms led, 1 failed"](bugs/bug-dashboard4-4-terms-led.md)
- [dashboard4-5: one stalled committee hid the others' rate and the epochs](bugs/bug-dashboard4-5-one-stall-hides-all-load.md)
- [A download that started before discovery pinned its state at one node](bugs/bug-download-single-pin.md)
- [The order of escalations decided whether a slow leader was replaced](bugs/bug-escalation-order.md)
- [feeds6-1: a refilling gateway moved a cursor backwards](bugs/bug-feeds6-1-cursor-moves-backwards.md)
- [feeds6-2: a restarted gateway refused its own cursors in an outage](bugs/bug-feeds6-2-own-cursor-refused-in-outage.md)
- [feeds6-3: feeds took every connection of a gateway](bugs/bug-feeds6-3-feeds-take-every-connection.md)
- [feeds6-4: `verifyPayment` could read a payee's owner from before the proof](bugs/bug-feeds6-4-owner-read-before-the-proof.md)
- [Real-time tests failed on a loaded machine](bugs/bug-flaky-real-time-tests.md)
- [A gateway served invalid segments for blocks with a witness](bugs/bug-gateway-drops-witnesses.md)
- [A gateway never pruned a retired shard's payments](bugs/bug-gateway-keeps-retired-shard.md)
- [halt-after-revert: the proof of a closing block halted a restarting root](bugs/bug-halt-after-revert.md)
- [A known root block skips its certificate](bugs/bug-history-1-cached-root-skips-certificate.md)
- [A stalled, unrelated shard left a settled payment unknown](bugs/bug-history-10-stalled-shard-blocks-late-outcome.md)
- [history-11: `history --checkpoint` printed nothing if its page reached an older event](bugs/bug-history-11-page-reaches-the-checkpoint.md)
- [history-12: no upgrade step replaced the TypeScript package](bugs/bug-history-12-no-step-for-client-packages.md)
- [history-13: a gateway answered `settled`, and then a balance without that payment](bugs/bug-history-13-balance-before-a-forwarded-status.md)
- [history-14: Exits left one copy of archived blocks](bugs/bug-history-14-orphaned-archive-has-one-copy.md)
- [A paid transfer is reported as expired](bugs/bug-history-3-changed-transfer-expires.md)
- [An honest page lacks a body proof](bugs/bug-history-5-body-proof-missing.md)
- [history-6: the commands could not read a halted network](bugs/bug-history-6-halt-refuses-reads.md)
- [A restored root waited minutes for outbound-only validators](bugs/bug-history-7-restore-waits-for-outbound-only.md)
- [A missing blob file crashes a gateway at every start](bugs/bug-history-8-missing-blob-file.md)
- [history-9: Hot slots moved into a shard that was about to pause](bugs/bug-history-9-slots-move-into-throttled-shard.md)
- [A hold was released while its capture was `busy`](bugs/bug-hold-released-in-an-overload.md)
- [A joiner ran with another voting key, and joiners were told a false reason to wait](bugs/bug-joiner-voting-key.md)
- [K1: a large network waited only 2 s for the holder of a later block](bugs/bug-k1-answer-timeout-by-size.md)
- [K1: a rolled-back root quorum forks](bugs/bug-k1-rollback-forks.md)
- [K10: One next committee blocked every reshuffle](bugs/bug-k10-slow-movers-block-reshuffles.md)
- [K11: A weak validator is never ready under load](bugs/bug-k11-weak-validator-never-ready.md)
- [K12: A leader queued more than 16,384 payments](bugs/bug-k12-leader-queue.md)
- [K13: `overload` exceeds its limit on growth (partly fixed)](bugs/bug-k13-overload-growth.md)
- [K14: `kill-all` resumed after 7.7 s (open)](bugs/bug-k14-kill-all-resumes-late.md)
- [K15, the client: its backlog and its window delay recent payments (partly fixed)](bugs/bug-k15-client-backlog.md)
- [K15: Payments expire when a committee falls behind (open)](bugs/bug-k15-committee-falls-behind.md)
- [K15: a committee without a quorum waited 6 s for its light members](bugs/bug-k15-light-members-return-late.md)
- [K15, the root: 1 block/s while a quarter of the machines are absent](bugs/bug-k15-root-stalls-in-a-cut.md)
- [K16: A slot move waits for every shard (open)](bugs/bug-k16-slot-move-freeze.md)
- [K17: one invalid vote silenced a validator until the collector restarted](bugs/bug-k17-invalid-vote-silences.md)
- [K18: the transition log has no bound (open)](bugs/bug-k18-transition-log-grows.md)
- [K19: Stalls without a known cause (open, not reproduced)](bugs/bug-k19-unexplained-stalls.md)
- [K2: A wiped holder never refilled its archive](bugs/bug-k2-archive-never-refilled.md)
- [K20: a root leader's conflicting proposals go unpenalized](bugs/bug-k20-proposal-comparison.md)
- [K21: a very slow validator lost its trust and its seat](bugs/bug-k21-slow-validator-loses-trust.md)
- [K23: a second process with a live key can sign](bugs/bug-k23-duplicate-process.md)
- [K24: A peer pinned 8 epochs of snapshots](bugs/bug-k24-unbounded-peer-costs.md)
- [K25: many addresses take all slots of one node (partly open)](bugs/bug-k25-addresses-take-all-slots.md)
- [K26: forged operations delay key generation, and leaders hold back seeds (fixed)](bugs/bug-k26-forged-operations.md)
- [K27: colluders excluded an honest leader, and false slowness hid omissions (partly open)](bugs/bug-k27-colluders-exclude-a-leader.md)
- [K28: leaders withhold work and keep their trust (open)](bugs/bug-k28-unproven-leader-faults.md)
- [K29: Limits that were eased after a failure (partly open)](bugs/bug-k29-eased-limits.md)
- [K3: a lost record paid again](bugs/bug-k3-lost-record.md)
- [K4: an unquoted 1,000 paid 1](bugs/bug-k4-thousands-separator.md)
- [K5: a second body with a used id paid (partly open)](bugs/bug-k5-reused-id.md)
- [K6: a settled first credit was ignored](bugs/bug-k6-settled-first-credit.md)
- [K7: a gateway can omit an event](bugs/bug-k7-gateway-omits-events.md)
- [K8: a resumed payment stayed unknown](bugs/bug-k8-resumed-payment-unknown.md)
- [keys6: what a check of the key and clock fixes found](bugs/bug-keys6-check-of-the-key-fixes.md)
- [A kill just after a paid Go handler charged its request twice](bugs/bug-kill-after-a-paid-handler.md)
- [A feed reported a late payment as pruned](bugs/bug-late-event-reported-as-pruned.md)
- [The beacon did not grow with the network](bugs/bug-lead-1-beacon-does-not-grow.md)
- [A banned leader kept its term](bugs/bug-lead-2-banned-leader-keeps-term.md)
- [lead-3: a new joiner counted as having lost its votes](bugs/bug-lead-3-new-joiner-counts-as-restored.md)
- [lead-4: one silent validator keeps a partly restored root halted (open)](bugs/bug-lead-4-silent-member-blocks-restore.md)
- [lead-5: a validator that never voted in time could lead](bugs/bug-lead-5-unmeasured-weak-validator-leads.md)
- [lead-6: the documented backup can exit with 1](bugs/bug-lead-6-backup-exits-with-1.md)
- [lead-7: two 404 responses of a proxy ended a new feed](bugs/bug-lead-7-repeated-404-ends-feed.md)
- [lead-7: `validator status` timed out after all founders had left](bugs/bug-lead-7-status-after-founders-left.md)
- [lead-8: the simulator reported a broken chain where there was none](bugs/bug-lead-8-simulator-misses-suspended-commits.md)
- [A full node, or a slot move, dropped a transfer that was answered `PENDING`](bugs/bug-ledger-1-pending-transfer-evicted.md)
- [Members voted *withholding* for refusals that the rules require](bugs/bug-ledger-10-honest-refusals-cost-trust.md)
- [A faulty member could make a leader refuse the transfers of honest ones](bugs/bug-ledger-2-members-take-shares-of-the-leader.md)
- [One client held both pins of a member, and denied an audit](bugs/bug-ledger-3-one-client-holds-pins.md)
- [One client used up a node's membership requests](bugs/bug-ledger-4-shared-membership-limit.md)
- [A routing node stayed with a member that sent corrupt chunks](bugs/bug-ledger-5-corrupt-chunk-holder.md)
- [A leader that served only escalations of a few payers kept its term](bugs/bug-ledger-6-served-payer-excuses-omissions.md)
- [Members of a slow network voted out each new leader](bugs/bug-ledger-7-slow-network-deposes-leaders.md)
- [A `PENDING` transfer expired although its shard had resumed](bugs/bug-ledger-8-refused-transfer-resent-late.md)
- [100 flooding payers made another payer `busy`](bugs/bug-ledger-9-verified-flood-fills-the-queue.md)
- [ledger6: what a check of the fixes of moves and rollbacks found](bugs/bug-ledger6-check-of-the-move-fixes.md)
- [A restored light validator logged `the archive is complete` too early](bugs/bug-light-validator-archive-complete.md)
- [The last transfers of a burst waited for the next request](bugs/bug-limits-1-burst-remainder-not-verified.md)
- [One member's repeated refusals failed a read](bugs/bug-limits-2-repeated-refusals-fail-read.md)
- [Large transfers of a few payers made other payers `busy`](bugs/bug-limits-3-other-payers-busy.md)
- [limits-4: a second process with a wrong clock signed, because the original got no report](bugs/bug-limits-4-original-gets-no-report.md)
- [A record reported a payment that the move had lost](bugs/bug-limits-5-lost-payment-still-reported.md)
- [limits10-1: an overload releases holds whose captures wait in the Go client](bugs/bug-limits10-1-captures-behind-a-backlog.md)
- [limits10-2: after a gateway's pause, all but 256 of a Go client's feeds hang and end](bugs/bug-limits10-2-feeds-starve-after-a-pause.md)
- [limits10-3: a leader censors a busy seller's captures until the holds are released](bugs/bug-limits10-3-censored-captures.md)
- [limits10-4: after 8 slot moves, none starts for the rest of a 30-minute epoch](bugs/bug-limits10-4-moves-stop-in-a-long-epoch.md)
- [limits4-1: one payer's transfers with 256 small payments stalled its committee](bugs/bug-limits4-1-wide-transfers-stall-committee.md)
- [limits4-2: look-ups of many pruned transfers make almost no progress](bugs/bug-limits4-2-late-lookups.md)
- [limits4-3: a gateway stored 1,260 bytes for each small payment](bugs/bug-limits4-3-gateway-stores-witnesses.md)
- [limits4-4, U28: a validator that was fast again stayed light for the rest of the epoch](bugs/bug-limits4-4-fast-validator-stays-light.md)
- [limits6: what a check of the fixes at the limits found](bugs/bug-limits6-check-of-the-load-fixes.md)
- [load-1: Short epochs passed a shard to a committee without a quorum](bugs/bug-load-1-unready-stayers.md)
- [load-2: `the archive is complete` was never logged after pruning](bugs/bug-load-2-archive-never-complete.md)
- [load-3: Cheaters kept a new disk from copying its archive](bugs/bug-load-3-false-holder-sets.md)
- [load-4: Overlapping segments displaced older blocks](bugs/bug-load-4-overlapping-segments.md)
- [load-5: One shard's movers kept another shard stalled for a full epoch](bugs/bug-load-5-mover-wait-delays-repair.md)
- [load-6: The root ended a term before its leader could serve it](bugs/bug-load-6-term-expires-before-it-is-final.md)
- [load-7: a flood of inadmissible transfers gets weak honest leaders voted out (cause removed)](bugs/bug-load-7-inadmissible-flood-deposes-leaders.md)
- [A long term counted as one, so its leader lost credit for its service](bugs/bug-long-term-counts-once.md)
- [An exit from a stalled committee halted the root](bugs/bug-members-1-exit-from-stalled-committee.md)
- [members-10: joiners that had stopped were seated](bugs/bug-members-10-stopped-joiners-are-seated.md)
- [members-11: an exit after failures in the same epoch halted the root](bugs/bug-members-11-exit-after-late-failures.md)
- [members-12: an honest, distant leader lost trust](bugs/bug-members-12-distant-leader-loses-trust.md)
- [members-13: slow members and a silent fifth blocked every exit (open)](bugs/bug-members-13-blocked-exits.md)
- [members-14: a network of under ten seats released nobody](bugs/bug-members-14-small-network-releases-nobody.md)
- [A validator that could not return kept dead ones seated](bugs/bug-members-2-returner-blocks-releases.md)
- [members-20, members-21: an exit that relied on heartbeats halted the root](bugs/bug-members-20-exit-relies-on-heartbeats.md)
- [members-21: an exit made the root depend on validators that vote too late](bugs/bug-members-21-exit-beside-slow-voters.md)
- [members-22: one member's bodies with equal ids got weak honest leaders voted out](bugs/bug-members-22-equal-ids-depose-leaders.md)
- [members-23: a stopped joiner is seated beside a dead seat (fixed)](bugs/bug-members-23-stopped-joiner-beside-dead-seat.md)
- [members-24: the documented rate of releases was wrong](bugs/bug-members-24-release-rate.md)
- [members-25: the minimum of seats blocked a dead validator's release](bugs/bug-members-25-seat-minimum-blocks-release.md)
- [members-26: `migrate --remove-validator` ignored a joiner](bugs/bug-members-26-migrate-keeps-removed-joiner.md)
- [members-27: a move seated dead validators for their peer addresses](bugs/bug-members-27-move-seats-dead-validators.md)
- [members-28: a dead validator set every capacity](bugs/bug-members-28-dead-validator-sets-capacities.md)
- [members-29: One holder with a forged root certificate won every archive fetch](bugs/bug-members-29-forged-root-certificate-wins-fetches.md)
- [A validator with a hung disk kept its seat](bugs/bug-members-3-hung-disk-keeps-seat.md)
- [members-30: A dead relay blocked the handover of an archive](bugs/bug-members-30-dead-relay-blocks-handover.md)
- [members-31: committees stalled after a move with few peer addresses](bugs/bug-members-31-move-stalls-committees.md)
- [members-32: Holders at their byte limit confirmed blocks that they did not hold](bugs/bug-members-32-full-holders-confirm-handover.md)
- [members-33: replayed heartbeats kept a bond locked](bugs/bug-members-33-replayed-heartbeats.md)
- [members-35: one cheater almost stopped the copy of a leaver's archive](bugs/bug-members-35-leaver-loses-peer-address.md)
- [members-36: with half outbound-only, small committees stall (fixed)](bugs/bug-members-36-small-committees-lack-addresses.md)
- [A joiner that had never started counted as running](bugs/bug-members-4-joiner-that-never-started.md)
- [members-40: a hard link keeps an old epoch marker valid](bugs/bug-members-40-hard-link-keeps-old-marker.md)
- [Returning validators took every admission](bugs/bug-members-5-returners-take-all-admissions.md)
- [A return after the freeze changed the next root committee](bugs/bug-members-6-return-changes-the-root.md)
- [A stalled committee's credit delayed a small payment to the same new payee](bugs/bug-merchant-1-staged-credit-delays-payment.md)
- [merchant-2: the changelog denied a second account price](bugs/bug-merchant-2-price-after-payer-move.md)
- [A new genesis verified a payment that the move had lost](bugs/bug-merchant-3-proof-after-the-export.md)
- [Through a gateway, a stalled shard still left a payment unknown](bugs/bug-merchant-4-gateway-hides-unavailable.md)
- [merchant-5: a gateway withheld its own blocks while one validator was down](bugs/bug-merchant-5-gateway-withholds-stored-blocks.md)
- [merchant-6: one cheater stalls a feed at deleted blocks (partly fixed)](bugs/bug-merchant-6-false-holder-hides-pruning.md)
- [merchant-7: a seller of paid requests without an account was never paid](bugs/bug-merchant-7-seller-without-account-unpaid.md)
- [merchant-8: a retired shard's lost blocks blocked every history of a new gateway](bugs/bug-merchant-8-retired-shard-blocks-histories.md)
- [merchant4-1, public4-1: requests that a crash or a full disk interrupted were charged](bugs/bug-merchant4-1-interrupted-requests-charged.md)
- [merchant4-10: `CaptureAll` succeeded although nothing was collected](bugs/bug-merchant4-10-capture-all-hides-loss.md)
- [merchant4-11: a history ended with `pruned` although no event was missing](bugs/bug-merchant4-11-pruned-without-a-missing-event.md)
- [merchant4-2, merchant4-3: captures fell behind until the holds expired](bugs/bug-merchant4-2-captures-fall-behind.md)
- [merchant4-4, public4-2: the TypeScript seller charged requests that its handler had failed](bugs/bug-merchant4-4-failed-handler-charged.md)
- [merchant4-5, public4-11: the TypeScript seller exited if the application had answered first, and failed under HTTP/2](bugs/bug-merchant4-5-seller-exits.md)
- [merchant4-6: a stall left a buyer's funds in a hold that it never used](bugs/bug-merchant4-6-late-open-strands-hold.md)
- [merchant4-7, public4-9: over 256 concurrent requests got 402, and used up the hold](bugs/bug-merchant4-7-concurrent-requests-refused.md)
- [merchant4-8, public4-10: redirects were charged and refused, or never paid](bugs/bug-merchant4-8-redirects.md)
- [merchant4-9: the last capture charged a request that later failed](bugs/bug-merchant4-9-last-capture-charges-failure.md)
- [The export refused copies that held only an archive](bugs/bug-move-1-archive-only-copies.md)
- [The history on a host that stopped early omitted settled payments](bugs/bug-move-2-history-on-stale-host.md)
- [An outdated genesis reported paid rows as unpaid](bugs/bug-move-3-outdated-genesis.md)
- [A decimal comma before an unlisted unit paid the integer part](bugs/bug-move-4-decimal-comma-units.md)
- [`ledger history --genesis` took stale copies for the end of the network](bugs/bug-move-5-history-from-stale-copies.md)
- [An old network had no archived proofs after a move](bugs/bug-move-6-proof-of-an-old-network.md)
- [A truncated transitions file blocked the next move](bugs/bug-move-7-truncated-transitions.md)
- [A move continued the genesis of a network that had lost every block](bugs/bug-move-after-a-short-run.md)
- [A move seated released validators that it did not need](bugs/bug-move-seats-released-validators.md)
- [N1: one invalid header crashes the monitors of a root leader](bugs/bug-n1-monitor-panics.md)
- [N10: an interrupted payment of v0.1.0 was paid again](bugs/bug-n10-default-record-of-first-release.md)
- [N11: shifted cells were paid as the amount](bugs/bug-n11-shifted-csv-cells.md)
- [N12: a lagging node makes a proof invalid](bugs/bug-n12-lagging-node-as-invalid-proof.md)
- [N13: A restart dropped final blocks from every archive](bugs/bug-n13-restart-drops-blocks.md)
- [N14: A leaving holder never archived its last blocks](bugs/bug-n14-leaver-drops-tail.md)
- [N15: a short clock step halted the network](bugs/bug-n15-clock-step-halts-network.md)
- [N15: a clock step deleted a gateway's history](bugs/bug-n15-gateway-retention.md)
- [N15: a lasting wrong step of running validators' clocks halted the network](bugs/bug-n15-lasting-step-of-a-running-quorum.md)
- [N16: one flipped bit lost a gateway's history](bugs/bug-n16-one-bit-loses-history.md)
- [N17: the last payments before a move were in no history, and had no proof](bugs/bug-n17-last-payments-before-a-move.md)
- [N18: `migrate` ignored the contents of epoch markers](bugs/bug-n18-migrate-epoch-markers.md)
- [N19: `migrate --from` ignored a second export](bugs/bug-n19-second-export.md)
- [N2: a restored root quorum forks](bugs/bug-n2-restored-quorum-forks.md)
- [N20: a proof replaced another payment's](bugs/bug-n20-proof-replaced.md)
- [N21: a configuration error printed secret keys](bugs/bug-n21-config-error-prints-keys.md)
- [N22 and N21: a gateway's forwarded calls](bugs/bug-n22-gateway-stale-answers.md)
- [N23: reads go back across shards](bugs/bug-n23-reads-go-back-across-shards.md)
- [N24: a token allows an older read after a slot move](bugs/bug-n24-stale-read-after-slot-move.md)
- [N25: a balance omits a verified credit](bugs/bug-n25-credit-not-in-session.md)
- [N26: a gateway called existing blocks pruned](bugs/bug-n26-false-pruned.md)
- [N27: A validator reported busy holders as pruned](bugs/bug-n27-busy-reported-as-pruned.md)
- [N28 and N57: histories and blocks that have not arrived](bugs/bug-n28-history-skips-gap.md)
- [N29: the account price was charged again after a slot move](bugs/bug-n29-account-price-after-move.md)
- [N3: concurrent commands with one record paid twice](bugs/bug-n3-concurrent-record.md)
- [N30: a payout reported wrong outcomes](bugs/bug-n30-wrong-outcomes.md)
- [N31 and the commands of N22: a frozen node passes for the present](bugs/bug-n31-frozen-epoch.md)
- [N32: a transfer that was answered `PENDING` was dropped](bugs/bug-n32-pending-transfer-dropped.md)
- [N33: TypeScript accepts a zeroed signature](bugs/bug-n33-altered-signature.md)
- [N34: `validator init` printed too low an amount](bugs/bug-n34-join-cost.md)
- [N35: `cluster down` and `salvora_ready` reported false health](bugs/bug-n35-false-health.md)
- [N36: wrong charts on the dashboard](bugs/bug-n36-dashboard-charts.md)
- [N37: the dashboard's balance went backwards](bugs/bug-n37-dashboard-balance.md)
- [N38: an oversized request got the code for busy](bugs/bug-n38-oversized-request-code.md)
- [N39: exits left only outbound-only validators](bugs/bug-n39-exits-leave-only-outbound.md)
- [N4: a record behind a symbolic link was lost](bugs/bug-n4-linked-record-path.md)
- [N40: dead validators kept their seats](bugs/bug-n40-dead-validators-keep-seats.md)
- [N41: a move to a new genesis mishandled the registry](bugs/bug-n41-membership-in-a-move.md)
- [N42: The last holder could not hand over from the oldest checkpoint](bugs/bug-n42-last-holder-cannot-hand-over.md)
- [N43: a restored or outdated validator refused the peers that had joined](bugs/bug-n43-restored-founder-ignores-joiners.md)
- [N44: a wrapped fee counter stopped a shard](bugs/bug-n44-fee-counter.md)
- [N45: exited validators closed admission](bugs/bug-n45-exited-validators-fill-registry.md)
- [N46: join never finishes on an old network](bugs/bug-n46-join-on-old-network.md)
- [N47: deferred rejections deposed honest leaders](bugs/bug-n47-deferred-rejections.md)
- [N48: unread responses grew a validator's memory](bugs/bug-n48-unread-responses.md)
- [N49: one client made a node refuse other clients](bugs/bug-n49-one-client-takes-quotas.md)
- [N5: the decision to resume used an outdated test](bugs/bug-n5-record-checked-once.md)
- [N50: unsigned headers of a future term stayed in memory](bugs/bug-n50-future-term-headers.md)
- [N51: Incomplete messages blocked a snapshot download](bugs/bug-n51-incomplete-messages.md)
- [N52: A read error or a full archive stopped every start](bugs/bug-n52-read-error-crash-loop.md)
- [N53: a closed log or a data limit ended a validator](bugs/bug-n53-process-environment.md)
- [N54: One timeout covered a whole dial](bugs/bug-n54-fixed-timeouts.md)
- [N55, N48 and N54: a gateway's connections](bugs/bug-n55-gateway-streams.md)
- [N56: a gateway stalled on one validator or a full disk](bugs/bug-n56-gateway-stalls.md)
- [N57: a stalled committee blocked bond deposits](bugs/bug-n57-bond-deposits.md)
- [N58: pay waited for a locked record without a limit](bugs/bug-n58-record-lock.md)
- [N59: assignments after a restart](bugs/bug-n59-assignment-after-restart.md)
- [N59: membership requests that never took effect](bugs/bug-n59-membership-requests.md)
- [N6: overlapping runs of a payout both paid](bugs/bug-n6-overlapping-payouts.md)
- [N60: Genesis states of mode 0444 were unreadable](bugs/bug-n60-read-only-genesis-state.md)
- [N7: an interrupted payout was paid again under another name](bugs/bug-n7-interrupted-payout-other-name.md)
- [N8: the transfer of a removed duplicate row was resent](bugs/bug-n8-removed-duplicate-resent.md)
- [N9: an unreadable directory of default records was skipped](bugs/bug-n9-unreadable-default-records.md)
- [A TLS reload accepted an unusable chain](bugs/bug-operator-1-tls-reload.md)
- [operator-10: a restarted second process with a wrong clock signed](bugs/bug-operator-10-restarted-second-process.md)
- [operator-11: a stale expiry still paid twice if a file of the new move was missing](bugs/bug-operator-11-stale-expiry-without-files.md)
- [operator-12: after one exit, a production network of 64 could not move](bugs/bug-operator-12-exit-blocks-a-move.md)
- [operator-13: Orderly exits removed the only copies of archived blocks](bugs/bug-operator-13-exits-lose-archive.md)
- [operator-14: fillers kept restarted members from catching up](bugs/bug-operator-14-fillers-block-restarted-members.md)
- [operator-15: the next root of a reverted network skipped the head check](bugs/bug-operator-15-next-root-skips-head-check.md)
- [operator-16: fillers can exceed the size of a proof](bugs/bug-operator-16-fillers-exceed-proof-limit.md)
- [operator-17: reverted clocks brought back the fork of operator-15](bugs/bug-operator-17-reverted-clock.md)
- [operator-18: a replay got a reverted shard leader banned](bugs/bug-operator-18-replay-bans-shard-leader.md)
- [operator-19: the head check omits a validator that joined after the snapshot](bugs/bug-operator-19-head-check-omits-joiner.md)
- [operator-20: an abandoned filler skipped the head check](bugs/bug-operator-20-abandoned-filler.md)
- [operator-21: an address hint from the future blocks its correction](bugs/bug-operator-21-future-hint.md)
- [operator-22: slow fillers keep restarted members from voting](bugs/bug-operator-22-slow-fillers.md)
- [operator-23: a gateway passes on a forged status](bugs/bug-operator-23-gateway-forwards-forged-status.md)
- [operator-24: the lookup at a start timed out on an old network](bugs/bug-operator-24-start-lookup-times-out.md)
- [A restored joiner never started while the root was halted](bugs/bug-operator-3-restored-joiner-never-starts.md)
- [operator-30: requests for hints displaced announcements](bugs/bug-operator-30-hint-requests-displace-announcements.md)
- [operator-31: outbound-only validators kept a hint from the future](bugs/bug-operator-31-outbound-only-keeps-future-hint.md)
- [operator-32: a restored `first-start` file starts a second chain](bugs/bug-operator-32-restored-first-start.md)
- [operator-33: a paid payout exited with code 1 under a genesis of an old format](bugs/bug-operator-33-old-genesis-payout-exit-code.md)
- [operator-34: `migrate` dropped a cluster's released validator](bugs/bug-operator-34-migrate-drops-released-validator.md)
- [operator-35: a restored permit of `validator resume` starts a second chain](bugs/bug-operator-35-restored-resume-permit.md)
- [operator-36: a hard link keeps `first-start` valid](bugs/bug-operator-36-hard-link-keeps-first-start.md)
- [operator-37: a cluster that is copied between `migrate` and `cluster up` does not start](bugs/bug-operator-37-copied-migrated-cluster.md)
- [A restored root waited for validators that ran but could not answer](bugs/bug-operator-4-running-validators-cannot-answer.md)
- [operator-5: a second process with a wrong clock stopped or silenced the first](bugs/bug-operator-5-second-process-with-wrong-clock.md)
- [operator-6: a restored root waited for a validator that had just joined](bugs/bug-operator-6-new-joiner-blocks-restore.md)
- [operator-7: a process that returned after a halt signed beside its replacement](bugs/bug-operator-7-return-after-halt.md)
- [operator-8: the root halted after all its leaders had moved](bugs/bug-operator-8-no-dialable-collector.md)
- [operator-9: a restarted root ran two head checks in sequence](bugs/bug-operator-9-sequential-head-checks.md)
- [`exit_wait` called a healthy network offline](bugs/bug-operator-exit-wait-in-epoch-0.md)
- [operator10-1: a few epochs after a shard's loss, no rollback was possible](bugs/bug-operator10-1-rollback-window-closes.md)
- [operator10-2: a running seller loses the vouchers of a hold that expires during a move](bugs/bug-operator10-2-hold-expires-in-a-move.md)
- [operator10-3: after a rollback, `CaptureAll` succeeded for undone captures](bugs/bug-operator10-3-captures-undone-by-a-rollback.md)
- [operator10-4: d197c9fd's `replace-keys` exits with 1 after it has succeeded](bugs/bug-operator10-4-old-replace-keys-across-an-upgrade.md)
- [operator4-1: a reverted quorum with replaced keys forks beside a running holder](bugs/bug-operator4-1-retired-keys-fork.md)
- [operator4-8b, -10, -12 and -13: four wrong answers to an operator](bugs/bug-operator4-10-operator-messages.md)
- [operator4-11 and operator5-5: a move drops a returning validator, and seats replaced keys](bugs/bug-operator4-11-registry-in-a-move.md)
- [operator4-2: a collector checked head votes against replaced keys](bugs/bug-operator4-2-head-poll-keeps-old-keys.md)
- [operator4-3 and U9: a restored validator with new keys found its ID only through an API](bugs/bug-operator4-3-registration-needs-an-api.md)
- [operator4-4, operator4-5 and public4-4: only the command finished a key replacement](bugs/bug-operator4-4-unfinished-key-replacement.md)
- [operator4-6: `migrate` drops added validators and those with replaced keys](bugs/bug-operator4-6-migrate-drops-validators.md)
- [operator4-7 and operator4-9: the rollback fails with an inactive shard, and with the documented command](bugs/bug-operator4-7-rollback-with-an-inactive-shard.md)
- [operator4-8: a move held back a pending exit](bugs/bug-operator4-8-move-holds-back-exit.md)
- [operator5-1: new rules activated after half of the validators had rolled back](bugs/bug-operator5-1-withdrawn-signal-activates.md)
- [operator5-2 and operator5-6: a long halt ages history that it should not](bugs/bug-operator5-2-gateway-prunes-after-a-halt.md)
- [operator5-4: a used approval of new keys took the seat again](bugs/bug-operator5-4-replayed-key-approval.md)
- [operator5-7: after a rollback, `pay` reported lost payments for a journal that had none](bugs/bug-operator5-7-rollback-blocks-unaffected-payer.md)
- [operator5-8: a rollback undoes payments whose blocks are in the archives](bugs/bug-operator5-8-rollback-ignores-archives.md)
- [A repeated order read the archive through one node, one segment at a time](bugs/bug-order-scan-through-one-node.md)
- [Another name paid a payout's rows again without the journal (other-payout-name, created-at-other-name)](bugs/bug-other-payout-name-without-a-journal.md)
- [oversized-slot: a busy or large slot blocks a retirement (open)](bugs/bug-oversized-slot.md)
- [A finished payout looked unfinished in a partial history](bugs/bug-partial-history-looks-unfinished.md)
- [A payout's search stopped at a gateway's first gap](bugs/bug-payer-1-history-search-gap.md)
- [payer-10: an interrupted payout paid twice after a move was repeated](bugs/bug-payer-10-expiry-from-a-discarded-move.md)
- [payer-11: the advice for a lost payout was refused](bugs/bug-payer-11-lost-payout-advice.md)
- [payer-12: a discarded move's expiry paid twice if the old network ran again](bugs/bug-payer-12-resumed-network-pays-twice.md)
- [`migrate` ignored read errors, and reversed a settled payment](bugs/bug-payer-2-migrate-ignores-read-errors.md)
- [Repeating a paid payment gave exit code 1](bugs/bug-payer-3-exit-code-without-genesis.md)
- [An unfinished payout whose record was lost paid again under another name](bugs/bug-payer-4-lost-unfinished-payout.md)
- [The history from before a move was incomplete, with exit code 0](bugs/bug-payer-5-incomplete-old-history.md)
- [payer-6: concurrent commands omitted the history from before a move](bugs/bug-payer-6-concurrent-old-history.md)
- [A payout paid twice after a move was repeated](bugs/bug-payer-7-repeated-move-pays-twice.md)
- [payer-8: a `conflict` later became `expired`](bugs/bug-payer-8-conflict-becomes-expired.md)
- [payer-9: a slow audit through a load balancer never ended](bugs/bug-payer-9-audit-through-load-balancer.md)
- [A replaced payout file paid its corrected row](bugs/bug-payer4-1-replaced-file-pays.md)
- [A full disk under the journal stopped every payout](bugs/bug-payer4-10-full-journal-disk.md)
- [After a move, a repeated `pay --request` had no outcome](bugs/bug-payer4-11-request-after-a-move.md)
- [payer4-12: calls hang past their signal if a signer or a journal does not answer](bugs/bug-payer4-12-signer-outlives-signal.md)
- [payer4-13: TypeScript ignores unknown options of `Client` and of calls](bugs/bug-payer4-13-unknown-options.md)
- [Through a lagging node, a paid name exited with 1 and a paid row was `unpaid`](bugs/bug-payer4-14-lagging-node-not-paid.md)
- [One stalled committee stopped a payout's other rows](bugs/bug-payer4-15-stalled-committee-blocks-payout.md)
- [An edit in flight paid twice with a slow clock, or without a journal (payer4-16, edited-payout)](bugs/bug-payer4-16-edit-in-flight-pays-twice.md)
- [Commands dropped all but the last value of a flag](bugs/bug-payer4-17-repeated-flags.md)
- [payer4-18: with a checkpoint, a gateway cannot supply older debits](bugs/bug-payer4-18-checkpoint-disables-gateway-debits.md)
- [A payout across an upgrade exceeded `--max-charge`](bugs/bug-payer4-19-payout-exceeds-max-charge.md)
- [`--created-at` without a name marked a new row as paid](bugs/bug-payer4-2-created-at-skips-rows.md)
- [payer4-3: a move publishes no file with the last debits](bugs/bug-payer4-3-last-debits-lost-in-a-move.md)
- [payer4-4: one stopped gateway blocks every payment that needs a download](bugs/bug-payer4-4-stopped-gateway-blocks-payments.md)
- [`--outcomes` marked rows as unpaid that another run had paid](bugs/bug-payer4-5-unpaid-after-other-run.md)
- [A failed payout left the previous payout's `paid` rows in `--outcomes`](bugs/bug-payer4-6-outcomes-of-previous-payout.md)
- [Exit code 1 for a payment that was pending](bugs/bug-payer4-7-exit-code-1-while-pending.md)
- [A wrong charge during an upgrade's notice](bugs/bug-payer4-8-charge-during-notice.md)
- [An idempotency key that equaled a file could not pay after a move](bugs/bug-payer4-9-name-equals-a-file.md)
- [payers8-3: a payee's stall expired transfers that d197c9fd settled](bugs/bug-payers8-3-blocked-backlog.md)
- [payers8-6: a stalled committee starved the transfers to one that had recovered](bugs/bug-payers8-6-destinations-share-a-flow.md)
- [Payouts paid twice beside unrelated files and rows of d197c9fd (payers8-1, 2, 4 and 5)](bugs/bug-payers8-payouts-beside-other-files.md)
- [payouts11-1: a paid TypeScript response lost its body](bugs/bug-payouts11-1-paid-response-loses-its-body.md)
- [A payout's unpaid rest was paid twice after it omitted a paid row](bugs/bug-payouts11-2-unpaid-rest-after-an-omitted-row.md)
- [A correction without a name or `--resume` paid both payees](bugs/bug-payouts11-3-correction-without-resume.md)
- [payouts11-4: streams that a buyer had canceled caused 402s](bugs/bug-payouts11-4-canceled-streams-cause-402.md)
- [Files that only omit paid rows were refused](bugs/bug-payouts11-5-omitted-rows-refused.md)
- [payouts11-6: after a void and a move, `CaptureAll` reports collected charges as unknown (open)](bugs/bug-payouts11-6-void-before-a-move.md)
- [record10-1: a Go seller's error page made it refuse the buyer's next request](bugs/bug-record10-1-failure-keeps-its-reservation.md)
- [record10-2: the repetition of a response that a crash had cut was charged again](bugs/bug-record10-2-cut-response-charged-twice.md)
- [record10-3 and record10-4: a Go seller dropped stored charges, and `CaptureAll` succeeded](bugs/bug-record10-3-damaged-voucher-log.md)
- [record10-5: later responses postponed the end of a served voucher's repetition](bugs/bug-record10-5-end-of-repetition-postponed.md)
- [record10-6: a proxy's refusals used up a concurrent buyer's hold](bugs/bug-record10-6-refusals-use-up-a-hold.md)
- [record10-7: the TypeScript client never gets past hung nodes](bugs/bug-record10-7-typescript-stays-at-a-hung-node.md)
- [record10: an order never gets past a payer's hung gateways](bugs/bug-record10-orders-wait-for-hung-gateways.md)
- [`replace-keys` retries a request that has executed](bugs/bug-replace-keys-retries-an-executed-request.md)
- [A correction without a marker lost its conflict (review9-1, 2 and 3)](bugs/bug-review9-correction-loses-its-conflict.md)
- [A payment just before a correction's marker lost its conflict](bugs/bug-payment-before-a-corrections-marker.md)
- [Markers let rows be paid twice under another name (payouts6-1 to -5)](bugs/bug-payouts6-1-ledger-overrides-journal.md)
- [`--outcomes` kept the `paid` rows of another payer](bugs/bug-payouts6-10-outcomes-of-another-payer.md)
- [A run that stopped after its marker blocked later payouts](bugs/bug-payouts6-6-stopped-run-blocks-payouts.md)
- [Files without a name blocked each other and shared one charge (payouts6-7, -12)](bugs/bug-payouts6-7-unnamed-files-are-one-payout.md)
- [Payouts failed for the fee of a marker that no row needed (payouts6-8, -11)](bugs/bug-payouts6-8-needless-markers.md)
- [`pay` exited with 3 for a name that is not UTF-8](bugs/bug-public4-12-invalid-name.md)
- [public4-3: the TypeScript seller's lock was a process id](bugs/bug-public4-3-lock-is-a-process-id.md)
- [public4-5 and public4-6: a `Payer` ignores its journal with a randomized signer, or after one error](bugs/bug-public4-5-journal-and-signers.md)
- [public4-7: captures stopped after the seventh](bugs/bug-public4-7-captures-stop-after-seven.md)
- [public4-8: a shared cache served a paid response to anyone](bugs/bug-public4-8-shared-cache.md)
- [record4-1: a shard that stalls during a slot move cannot be read](bugs/bug-record4-1-stalled-shard-unreadable.md)
- [record4-2: after a slot move, every TypeScript `payOrder` waits for any stalled committee](bugs/bug-record4-2-order-waits-for-stalled-shard.md)
- [record4-3: a restart at a shard's last block removes its last blocks from the archive](bugs/bug-record4-3-retired-shard-loses-last-blocks.md)
- [record4-4: the scan for the debits of a moved payer waits for a stalled shard that never owned it](bugs/bug-record4-4-scan-waits-for-unrelated-shard.md)
- [A flooded relay could fetch nothing from its own holder](bugs/bug-relay-starves-itself.md)
- [repros-1: at a lost segment, a block scan's cursor skipped to the present](bugs/bug-repros-1-block-scan-skips-to-the-present.md)
- [repros-1: a feed reported `pruned` for blocks that its gateway had](bugs/bug-repros-1-feed-scan-ignores-gateway.md)
- [repros-2: a repeated `validator join` deposited a second bond](bugs/bug-repros-2-second-bond-within-max-age.md)
- [repros-3: `pay` was four times as slow on a slow link (partly open)](bugs/bug-repros-3-order-on-a-slow-link.md)
- [repros-4: one client's flood made other archive reads `unavailable`](bugs/bug-repros-4-archive-reads-under-a-flood.md)
- [A missing segment of the transition log shifts every epoch](bugs/bug-root-1-missing-transition-segment.md)
- [Restored outbound-only members forked past an outbound-only holder](bugs/bug-root-2-outbound-only-holder-skipped.md)
- [`/ready` answered 200 while a restored validator abstained](bugs/bug-root-3-ready-while-abstaining.md)
- [One faulty member forked a reverted root by replaying its lost blocks](bugs/bug-root-4-replayed-blocks-skip-head-check.md)
- [An early head check confirmed a later start](bugs/bug-root-5-early-head-check.md)
- [A reverted root forked past an outbound-only holder with a slow uplink](bugs/bug-root-6-slow-outbound-only-holder.md)
- [root-7: blocks that become final at once take quadratic memory](bugs/bug-root-7-quadratic-proof-memory.md)
- [A header without a certificate halted the root](bugs/bug-root-8-uncertified-header-halts-root.md)
- [An honest root leader lost its run for a missing heartbeat](bugs/bug-root-successor-skips-its-heartbeat.md)
- [operator4-8 (the move), operator5-1 and operator5-4: open, because each fix changes a rule](bugs/bug-rules-that-need-version-5.md)
- [scale4-1, the client: a hot payer's neighbors expire although the committee could serve them](bugs/bug-scale4-1-neighbors-yield-to-a-payer.md)
- [scale4-1, the root: it nearly stops while its quorum needs weak members](bugs/bug-scale4-1-root-needs-weak-members.md)
- [scale4-1, the return: a member that was cut off votes again only after 13-24 s](bugs/bug-scale4-1-slow-return.md)
- [scale4-2: a committee is `healthy` while its payments wait 20-40 s](bugs/bug-scale4-2-healthy-while-payments-wait.md)
- [scale4-3: the shipped service silently ran without BBR](bugs/bug-scale4-3-refused-congestion-control.md)
- [scale4-4: a leader whose blocks a backup certified stopped proposing](bugs/bug-scale4-4-leaked-pipeline-slots.md)
- [The simulator delivered a lease of a replaced key](bugs/bug-simulator-duplicated-lease.md)
- [simulator5-1: a validator with new keys took its honest witnesses for forgers](bugs/bug-simulator5-1-lease-of-a-replaced-key.md)
- [simulator5-2: honest relays were blamed for the fragments of a leader that replaced its keys](bugs/bug-simulator5-2-manifest-of-a-replaced-key.md)
- [simulator5-3: a chunk request crashed a joiner that was still catching up](bugs/bug-simulator5-3-chunk-request-crashes-a-joiner.md)
- [simulator5-4: the lost head of a closed shard hides the blocks before it (open)](bugs/bug-simulator5-4-lost-head-hides-earlier-blocks.md)
- [A leader with a slow downlink keeps a long term (open)](bugs/bug-slow-downlink-keeps-a-long-term.md)
- [The limit on staged credits refused an honest leader of the previous release](bugs/bug-staging-limit-without-a-version.md)
- [stalled-destination: a moved account cannot be read while its new owner is stalled (open)](bugs/bug-stalled-destination.md)
- [A late successor displaced its own blocks](bugs/bug-successor-displaces-its-own-blocks.md)
- [Three tests of real processes failed on a slower machine](bugs/bug-three-tests-on-a-slow-machine.md)
- [The TypeScript client verified one root certificate several times](bugs/bug-typescript-certificates-evict-each-other.md)
- [U1: an unfinished payout whose journal entry was lost paid again under another name](bugs/bug-u1-lost-unfinished-payout.md)
- [U11: one blocked download delayed a shard's other gaps by 2 minutes](bugs/bug-u11-blocked-gap-download.md)
- [U16: a gateway served only a few hundred feeds](bugs/bug-u16-few-feeds.md)
- [U2 and U3: what remains of the detection of a revert](bugs/bug-u2-u3-limits-of-revert-detection.md)
- [U7: no outcome after a move for a transfer that expired while a shard retired](bugs/bug-u7-expiry-across-a-retirement.md)
- [A correction without a name finished every other file](bugs/bug-unnamed-correction-finishes-other-files.md)
- [A correction took a payment for known because it was earlier](bugs/bug-unrecognized-correction.md)
- [upgrade8-2: the two releases computed different states for the block that activates version 5](bugs/bug-upgrade8-2-activating-block.md)
- [voided-conflicts: a fifth escaped its penalty by reporting restarts](bugs/bug-voided-conflicts.md)
- [Paid requests reported an unknown outcome as a loss](bugs/bug-x402-unknown-capture-reported-as-loss.md)
- [A kill could charge a Go seller's unsent response and its repetition](bugs/bug-x402-unsent-response-not-repeatable.md)
- [x4026-1: a Go handler without a status was free after a disconnect](bugs/bug-x4026-1-free-after-disconnect.md)
- [x4026-2: a body that was delayed until the last capture made its work free](bugs/bug-x4026-2-delayed-body-is-free.md)
- [x4026-3: the TypeScript seller charged a 500 after `end` had thrown](bugs/bug-x4026-3-charge-after-throw.md)
- [x4026-4: a TypeScript response on the socket was free](bugs/bug-x4026-4-socket-response-is-free.md)
- [x4026-5: the TypeScript buyer lost its signal after a garbage collection](bugs/bug-x4026-5-signal-lost-after-gc.md)
- [x4026-6: no buyer paid behind a free redirect of a URL with a cached price](bugs/bug-x4026-6-free-redirect-of-cached-url.md)
- [Leads in the clients and the gateway](bugs/leads-clients.md)
- [Untried leads in the fixes of format 3](bugs/leads-format-3.md)
- [Leads in format 4](bugs/leads-format-4.md)
- [Leads in the ledger, the ingress, the queries and the API](bugs/leads-ledger.md)
- [Membership leads](bugs/leads-members.md)
- [Leads about payments and moves](bugs/leads-payer.md)
- [Leads in the root chain and the validator process](bugs/leads-root.md)
- [Leads in the archive and in state sync](bugs/leads-storage.md)
