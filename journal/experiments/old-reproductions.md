# The reproduction scripts of earlier testers, on format 4

Earlier testers (models) left 112 scripts. Each shows one old bug on real processes, and ends as right, as a bug, or with a set-up error. They are not in this repository.

**111 are right: 81 unchanged, and 30 after a port.** The build was f9c61a39, except for `join-on-old-network` and `second-bond-from-revoked-nodes` (147c88f0), for `archive-starvation` (the commit of its fix), and for `kill-all-resumes-late` and
`typescript-feed-falls-behind`, which need idle cores and last ran on 63e62345. Up to four ran at once, on two to five cores. An independent tester (a model) reviewed the ports, except the two changes to set-ups that failed at random.
The scripts' controls were not run, and no port was run against the build that had its bug.

## Not right

| Script | Result |
|---|---|
| `last-holder-cannot-hand-over` | No result. It needs a member whose snapshot is 32,868 blocks old. Three runs on shared cores were stopped after 15 to 26 minutes, the last with longer epochs; the two that were inspected had gaps of 22,419 and 15,373. Whether format 4 reaches that gap on idle cores is unknown. `TestLastHolderHandsOverFromTheOldestCheckpoint` has the same gap in simulation, is unchanged, and passes. |

## Regressions that they found

| Script | Bug |
|---|---|
| `pruned-during-salvage` | [A feed reported `pruned` for blocks that its gateway had](../bugs/bug-repros-1-feed-scan-ignores-gateway.md). Fixed. |
| `second-bond-from-revoked-nodes` | [A repeated join deposited a second bond](../bugs/bug-repros-2-second-bond-within-max-age.md). Fixed; `join-on-old-network` then found an error in that fix. |
| `slow-link-never-settles` | [`pay` took four times as long on a slow link](../bugs/bug-repros-3-order-on-a-slow-link.md). It now takes three times as long. |
| `archive-starvation` | [One client's flood made other archive reads `unavailable`](../bugs/bug-repros-4-archive-reads-under-a-flood.md). Fixed. |

The first two were hidden behind set-up errors, and the last two behind right results.

## Where format 4 promises less

| Script | Unchanged, it would fail because | The port |
|---|---|---|
| `reused-id-pays-twice` | A raw id excludes only bodies that are anchored within 60 s | Requires that conflict, and that an order's key pays once after its outcome is pruned, without a journal |
| `outage-reported-as-pruned` | A feed ends with `incomplete` after 60 s without a proof | Restarts the feed from its cursor, and fails at any `pruned` |
| `ban-lost-in-migration` | An equivocation is no longer a ban. After a move, such keys join again with a new bond, as one run showed. | Causes a ban by a forgery. Carrying equivocators as bans was rejected: at 1/1024 of a bond each, they could fill a list that never shrinks. |

Two unchanged scripts have little left to test. `record-lock-hang` locks a file that `pay` no longer opens. `slow-validator-loses-trust` checks a score that only a proof can lower; its validator of 0.002 cores was released.

## Other ports

| Cause | Change |
|---|---|
| The new transfer body | The same deadline, as an anchor. Where a wrong charge is the bug, `max_charge` allows it. `payment-table-share` uses the longest validity, 60 s instead of 100. |
| `pay` needs `--max-charge`, and `ledger import` needs `--remove-validator` | The documented flags |
| `pay` writes no record | The faults go to the journal. The interrupted payout has 30,000 rows, because 1,000 are in flight at once. |
| An order is valid for 60 s, so three fixed waits ended before the pruning | They wait until a later transfer is `PRUNED` |
| A payout ends before the epoch's rewards | A wait for the rewards |
| Peers accept a leaver for a day | A firewall drops its peer traffic once its bond has returned |
| A gap's message has changed, and a feed reports only a gap with one of its events | The new text, and one payment in the gap |
| The paid-request example uses vouchers | The example of eb550a5, on the current package |
| Set-ups that failed at random | The offender has 400 s to be drawn as a leader. A disk is filled up to four times, because free space reappeared after one fill in 2 of 6 runs. |

Seven scripts were right although their trigger or their check had stopped working: two sent transfers that no longer decode, two searched for the old message, and the review found the three waits.
The review also added a check of the trigger to five ports.

## Each script

| Area | Right unchanged | Right after a port |
|---|---|---|
| disks | `damaged-transitions-never-deleted`, `full-disk-ignores-archive-limit`, `read-error-crash-loop`, `restored-root-forks` | None |
| environment | `clock-step-halts-network`, `closed-log-kills-validator`, `feed-never-passes-backlog`, `gateway-reveals-upstream-password`, `proxy-404-ends-feed`, `second-address-never-dialed`, `slow-dns-blocks-peers`, `start-crashes-under-data-limit`, `typescript-feed-falls-behind` | None |
| history | `feed-credit-not-in-session`, `gateway-answers-from-cut-off-validator`, `leaver-drops-archive-tail`, `reads-go-back-across-shards`, `restart-loses-archived-blocks` | `pending-transfer-dropped` |
| known | `exited-validators-fill-registry`, `slow-movers-block-reshuffles`, `slow-validator-loses-trust`, `thousands-separator-pays-one`, `weak-validator-never-ready` | `account-price-charged-after-settled`, `archive-gap-skips-former-owner`, `first-spend-refused-after-settled`, `kill-all-resumes-late`, `resumed-payment-stays-unknown`, `reused-id-pays-twice` |
| ledger | `deferred-rejections-depose-honest-leaders/run-with-commands`, `deposit-busy-for-unrelated-committee` | `account-price-charged-again-after-slot-move`, `cumulative-fees-overflow`, `deferred-rejections-depose-honest-leaders`, `late-outcome-waits-for-unrelated-committee` |
| limits | `balance-read-quota`, `blocked-response-memory`, `gateway-http1-stall`, `gateway-stop-hang`, `oversized-request-code` | `archive-starvation`, `gateway-http1-after-pause`, `gateway-http1-fallback`, `gateway-stream-end`, `invalid-signature-busy`, `payment-table-share`, `state-proof-limit` |
| members | `address-change-during-pending-exit`, `admission-skips-epochs`, `assignment-after-restart`, `dead-validators-keep-seats`, `exits-leave-only-outbound`, `join-on-old-network`, `old-data-after-founders-left`, `released-without-sponsor` | `second-bond-from-revoked-nodes`, `status-from-revoked-node` |
| merchant | `dead-committee-blocks-all-histories`, `gateway-stays-on-stale-url`, `history-skips-filling-gap`, `ledger-history-hides-gaps`, `pruned-during-salvage`, `ts-accepts-altered-signature`, `ts-balance-misses-archived-commit`, `ts-feed-ends-on-lagging-validator` | `backfill-stops-at-first-hole`, `gateway-hangs-on-full-disk`, `longer-retention-never-refills`, `one-bit-loses-whole-history`, `outage-reported-as-pruned`, `paid-request-gets-402` |
| operator | `cluster-down-reports-stopped`, `config-error-prints-keys`, `feed-loses-last-payments`, `history-wrong-genesis`, `import-refused-outbound-only`, `init-amount-too-low`, `migrate-from-second-export`, `migrate-ignores-epoch-marker`, `migrate-refused-after-failed-start`, `ready-metric-expired-certificate`, `restore-stale-peer-fork`, `restored-founders-ignore-joiners`, `sigterm-before-registration`, `wiped-quorum-same-epoch-fork` | `ban-lost-in-migration`, `lost-keys-new-genesis` |
| payer | `csv-commented-header`, `csv-row-longer-than-header`, `default-record-deleted-during-resume`, `default-record-unreadable-directory`, `lying-not-found-ends-read`, `outcomes-unpaid-for-paid-rows`, `payout-other-file-named-record`, `payout-overlapping-runs`, `payout-removed-duplicate-resent`, `proof-replaced`, `record-concurrent-exit-code`, `record-concurrent-race`, `record-lock-hang`, `record-path-dotdot`, `record-symlink`, `slow-link-never-settles`, `stale-read-after-slot-move`, `upgrade-repeated-payment` | `payout-interrupted-other-name`, `record-concurrent-empty` |
| peers | `future-term-headers-never-pruned`, `incomplete-messages-block-recovery`, `monitor-panics-on-forged-header` | None |
