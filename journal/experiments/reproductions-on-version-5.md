# The reproduction scripts on version 5

Of the 175 scripts of earlier testers (models), **154 were right in every run, 10 only when repeated, 7 were not right, and 4 were not run.** No regression was confirmed. The controls were not run.

Build A is 8c0c3394, and build B is f2ace30e. Up to four scripts shared three or four cores with builds and tests, and the host took 7-33% of those cores' time in two samples.
So timing failures are expected, but a repetition that passes does not prove that load was the cause. None of those failures was traced.

## Not right

| Script | Runs | Failure |
|---|---|---|
| `future-term-headers-never-pruned` | set-up (A), set-up (B) | Its sender failed in the set-up, both times after about its timeout of 100 s. Undecided: too few cores, or an outdated script. |
| `reused-id-pays-twice` | bug (A) | K5, as in d197c9fd |
| `ban-lost-in-migration` | set-up (A) | Fails in its set-up, as in d197c9fd (U19) |
| `restart-with-many-holds-loses-vouchers` | set-up (B) | 1,507 of 15,000 requests got 503 in the set-up. Presumably too few cores. |
| `typescript-captures-too-slowly` | bug (B) | **The seller collected 17,645 of 17,925**, with a margin of 15 s on overloaded cores. A regression is not excluded. |
| `join-on-old-network` | timeout (B) | Stopped after 900 s, past epoch 850. Too few cores. |
| `kill-all-resumes-late` | bug (B), bug (B) | **All 8 restarts missed 5 s:** 5.4-10 s beside other scripts, and 5.4-6.9 s as the only script on 4 cores. It was right on 7cf5b807, so a regression is not excluded. |

## Right only when repeated

| Script | Runs | The failure |
|---|---|---|
| `stale-delay-report-halts-root` | set-up (A), right (B) | No faulty validator got its opportunity within 200 s |
| `gateway-stores-witnesses` | set-up (A), right (B) | 197,401 of 200,000 payments settled in the set-up |
| `staged-credit-breaks-snapshots` | set-up (A), right (B) | The shard retired after the claim had expired. This set-up failed at random before too. |
| `typescript-seller-exits-after-timeout` | right (A), bug (B), right (B) | The seller kept running, but a request after the outage got 503 |
| `last-capture-charges-failed-request` | right (A), set-up (B), right (B) | The set-up's short hold was no longer usable |
| `retired-shard-loses-last-blocks` | bug (A), right (B) | The blocks were found, but 1 of 28 repeated payments reached its timeout of 20 s |
| `pruned-during-salvage` | set-up (A), right (B) | No event within 90 s in the set-up |
| `backfill-stops-at-first-hole` | set-up (A), right (B) | A read of 4 s returned nothing in the set-up |
| `ts-balance-misses-archived-commit` | set-up (A), right (B) | The first transfer of the set-up was not `committed` |
| `typescript-feed-falls-behind` | bug (B), right (B) | No event arrived in time, on overloaded cores. It needs idle ones. |

## Not run

For lack of time and cores: `weak-validator-never-ready`, `last-holder-cannot-hand-over`, `exited-validators-fill-registry`, `late-lookups-do-not-end`.

## Ports

`charge-during-upgrade-notice`, `payout-exceeds-max-charge`, `slow-clock-edit-pays-twice` and `payout-removed-duplicate-resent` ran as their ports in `ports-payouts/` of [this patch](reproductions-after-format-4.patch).
One needs a further change, because the rehearsed upgrade is now version 6:

```sh
sed -i 's/Rules: version 5/Rules: version 6/' repros/ports-payouts/payout-exceeds-max-charge.py
```

## Right in every run

| Area | On A | On B, some also on A |
|---|---|---|
| consensus4 | `inbox-proofs-exhaust-memory` | None |
| disks | `damaged-transitions-never-deleted`, `full-disk-ignores-archive-limit`, `read-error-crash-loop`, `restored-root-forks` | None |
| environment | `clock-step-halts-network`, `closed-log-kills-validator`, `feed-never-passes-backlog`, `gateway-reveals-upstream-password`, `proxy-404-ends-feed`, `second-address-never-dialed`, `slow-dns-blocks-peers`, `start-crashes-under-data-limit` | None |
| history | `feed-credit-not-in-session`, `gateway-answers-from-cut-off-validator`, `leaver-drops-archive-tail`, `pending-transfer-dropped`, `reads-go-back-across-shards`, `restart-loses-archived-blocks` | None |
| known | `account-price-charged-after-settled`, `first-spend-refused-after-settled`, `resumed-payment-stays-unknown`, `slow-movers-block-reshuffles`, `slow-validator-loses-trust`, `thousands-separator-pays-one` | `archive-gap-skips-former-owner` |
| ledger | `account-price-charged-again-after-slot-move`, `cumulative-fees-overflow`, `deferred-rejections-depose-honest-leaders/run-with-commands`, `deferred-rejections-depose-honest-leaders`, `deposit-busy-for-unrelated-committee`, `late-outcome-waits-for-unrelated-committee` | None |
| limits | `archive-starvation`, `balance-read-quota`, `blocked-response-memory`, `gateway-http1-after-pause`, `gateway-http1-fallback`, `gateway-http1-stall`, `gateway-stop-hang`, `gateway-stream-end`, `invalid-signature-busy`, `oversized-request-code`, `payment-table-share`, `state-proof-limit` | None |
| limits4 | `recovered-validator-stays-light` | `wide-transfers-stall-committee` |
| members | `address-change-during-pending-exit`, `admission-skips-epochs`, `assignment-after-restart`, `dead-validators-keep-seats`, `exits-leave-only-outbound`, `old-data-after-founders-left`, `released-without-sponsor`, `second-bond-from-revoked-nodes`, `status-from-revoked-node` | None |
| merchant | `dead-committee-blocks-all-histories`, `gateway-hangs-on-full-disk`, `gateway-stays-on-stale-url`, `history-skips-filling-gap`, `ledger-history-hides-gaps`, `longer-retention-never-refills`, `one-bit-loses-whole-history`, `paid-request-gets-402`, `ts-accepts-altered-signature`, `ts-feed-ends-on-lagging-validator` | `outage-reported-as-pruned` |
| merchant4 | None | `capture-all-hides-loss`, `concurrent-requests-get-402`, `crash-charges-interrupted-requests`, `full-disk-charges-refused-requests`, `history-pruned-without-missing-event`, `late-open-strands-hold`, `redirect-is-charged-and-refused`, `typescript-charges-failed-requests` |
| operator | `cluster-down-reports-stopped`, `config-error-prints-keys`, `feed-loses-last-payments`, `history-wrong-genesis`, `import-refused-outbound-only`, `init-amount-too-low`, `lost-keys-new-genesis`, `migrate-from-second-export`, `migrate-ignores-epoch-marker`, `migrate-refused-after-failed-start`, `ready-metric-expired-certificate`, `restore-stale-peer-fork`, `restored-founders-ignore-joiners`, `sigterm-before-registration`, `wiped-quorum-same-epoch-fork` | None |
| operator4 | `exit-reported-as-failed`, `exit-waits-without-cause`, `head-poll-ignores-new-keys`, `init-cost-after-new-rules`, `lost-chain-joiner-not-told`, `migrate-drops-validators`, `replace-keys-false-success`, `restored-quorum-with-new-keys`, `returner-dropped-by-second-move`, `reverted-retired-keys-fork`, `rollback-inactive-shard`, `rollback-refused-by-root-height`, `unmoved-next-keys` | None |
| payer | None | `csv-commented-header`, `csv-row-longer-than-header`, `default-record-deleted-during-resume`, `default-record-unreadable-directory`, `lying-not-found-ends-read`, `outcomes-unpaid-for-paid-rows`, `payout-interrupted-other-name`, `payout-other-file-named-record`, `payout-overlapping-runs`, `payout-removed-duplicate-resent`, `proof-replaced`, `record-concurrent-empty`, `record-concurrent-exit-code`, `record-concurrent-race`, `record-lock-hang`, `record-path-dotdot`, `record-symlink`, `slow-link-never-settles`, `stale-read-after-slot-move`, `upgrade-repeated-payment` |
| payer4 | None | `charge-during-upgrade-notice`, `checkpoint-disables-gateway-debits`, `created-at-skips-new-rows`, `exit-code-1-while-pending`, `full-journal-disk-stops-payouts`, `lagging-node-reports-not-paid`, `last-debits-lost-in-a-move`, `name-equal-to-a-file-cannot-pay`, `outcomes-of-previous-payout-remain`, `outcomes-unpaid-after-other-run`, `payout-exceeds-max-charge`, `repeated-flags-are-dropped`, `request-has-no-outcome-after-a-move`, `slow-clock-edit-pays-twice`, `stalled-committee-blocks-payout`, `stopped-gateway-blocks-payments`, `superseded-file-pays-removed-row`, `typescript-ignores-unknown-options`, `typescript-signer-outlives-signal` |
| peers | `incomplete-messages-block-recovery`, `monitor-panics-on-forged-header` | None |
| public4 | `invalid-name-exits-with-3`, `journal-ignored-after-one-signer-error`, `journal-ignored-with-randomized-signer` | `x402-buyer-ignores-redirected-offer`, `x402-captures-stop-after-seven`, `x402-http2-gets-503`, `x402-lock-is-a-process-id`, `x402-paid-response-in-shared-cache` |
| record4 | `order-scan-waits-for-unrelated-shard`, `stalled-shard-unreadable`, `typescript-order-waits-for-stalled-shard` | None |

The scripts of record10-1, -2, -3, -5 and -6 and of operator10-3 were also right on B, once each.
