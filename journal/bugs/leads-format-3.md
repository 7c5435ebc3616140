# Untried leads in the fixes of format 3

Independent testers (models) and the fixes' authors read these in the code, or saw them once or twice. None in the first table has been examined further. [leads-root.md](leads-root.md) has those of the root chain.

| Part | Lead |
|---|---|
| Gateway | A shard's gaps take turns, so one whose download hangs can delay the others, and the histories that wait for them, by two minutes at each retry. |
| Gateway | Two of eight slow `GetStateChunk` downloads through a gateway got `pruned` at chunk 3 on healthy clusters. By the code, a first `--url` that answers every chunk with `pruned` may block an audit. |

## Examined: payouts, the gateway and reads

| Lead | Result |
|---|---|
| A payout that was terminated while it waited for the lock counted unsent rows as `unknown`, with exit code 1. | The count is right, because the lock's holder may be paying those rows. The exit code was wrong, and is now 3, as after the wait at the start. `TestRunThatLosesTheWaitForTheLockReportsUnknownRowsInItsError` failed before. |
| An expiry that an earlier release has stored can pay twice. | Reproduced and [fixed](bug-operator-11-stale-expiry-without-files.md). |
| `GetHistory` directly after `Submit` could lag. | It does not. The verified status raises the root height that the history's heads must have, so the answer has the payment or is `behind`. `TestHistoryAfterAStatusOfTheGatewayNeverLacksThatPayment` passed without a change. |
| A hung disk holds back the answers of `Submit`. | By the code it does; this was not run. It stays: an answer before the sync would allow [an older balance](bug-history-13-balance-before-a-forwarded-status.md) after a restart. The transfer is still sent, and any other node gives its status. The merchants' page says so. |
| A paused gateway could store very long block proofs. | Reproduced. The follower applied its bound of 64 blocks before a download, which retries for two minutes. It now applies it afterwards too. `TestDownloadThatAnOutageHasDelayedLeavesOldBlocksToTheBackfiller` failed before. |
| With 6 of 8 validators down, `balance` timed out despite `--accept-frozen`. | Only if no member of the account's shard runs, so that no running node has its state: 5 of 5 such reads failed. All 85 reads of a shard with a survivor succeeded (9 clusters of real processes). |
| A cheater that ends each stream with `resource_exhausted` could keep all streams of a gateway with `--url`. | Reproduced. The next stream now avoids the validator that last ended one with an error. `TestStreamEndsWhenTheValidatorEndsIt` failed before. |
| A gateway's batch once used all eight attempts after `committed`. | Reproduced with validators that refuse the resent transfer, which the gateway took for a missing event. It now reports the settlement as `unknown`. `TestCommittedTransferEndsAsUnknownIfTheNextValidatorRefusesIt` failed before. Whether the one observed case had this cause is unknown. |

## Examined: audits, the archive and shard leaders

| Lead | Result |
|---|---|
| A failed pin request is not repeated. | Reproduced in a test, and [fixed](bug-download-single-pin.md). It does not explain the [wiped validator without chunks](leads-storage.md#a-wiped-validator-without-chunks): validators download through state sync, which shares no code with pins and repeats every request. |
| Only served chunks renew a pin. | True, and unchanged. A download uses its pinned nodes in rotation. One that pauses for a minute, or for 3 s at a node without a free pin, can lose them and starts again, with no wrong answer (read, not run). |
| An exited validator that still ran answered `unavailable` for a block that others served. | Reproduced in one run, only after its bond lock: it served all 8 reads between its exit and then, and none of the 4 later ones. Peers refuse it by design from then on, and its `/ready` fails within seconds. |
| A flood of transfers with distinct ids got a leader with 0.15 cores voted out. | Not repeated in one more run. |
| One block can verify much of the queue if a flood has one admissible transfer in each batch. | Reproduced; [load-7](bug-load-7-inadmissible-flood-deposes-leaders.md) is open. |
| A censor could use the exemption for transfers that were inadmissible in the last 6 blocks. | Only while the transfer keeps becoming inadmissible. The exemption ends after 5 blocks (`TestL3TransferOfANewPayerIsPassedOverFromTheFifthBlock`), and staging credits for a funded payer gives none (`TestL3TransferThatAwaitsCreditsIsNotPassedOver`). For a funded payment to an existing payee, the leader needs a slot move or real load that fills a rate or credit limit (read, not run). [That cost is known](bug-ledger-10-honest-refusals-cost-trust.md). |

## Examined: membership and trust

All runs used real processes.

| Lead | Result |
|---|---|
| `validator status` timed out once all founders had left. | Reproduced and [fixed](bug-lead-7-status-after-founders-left.md). |
| On busy cores, founders' exits were not shown as complete within 120 s. | Not reproduced: 3 networks shared 4 cores with 12 busy loops, and each showed its 3 exits within 22 s. Two known causes fit: slow voters defer exits ([members-13](bug-members-13-blocked-exits.md)), and once all founders are revoked, a founder's `status` needs `bootstrap_urls`. |
| After restarts, some honest validators had a trust of 9,500. | With 3 s epochs and no cheater, 2 of 18 restarts gave about 9,700: one missed sample of a restarted validator was not excused. A vote excuses misses only if its sample closes in the same epoch, and a sample stays open for 6 s. With 10 s epochs, none of 26 restarts cost trust. Unchanged: the default epoch is 30 s, and such a trust is still in the top tier. |
| `--remove-validator` could fail at the minimum of seats. | It does not. After two exits from 8, a move removed two more, and the new network paid and passed an audit. An import with fewer validators than committees is refused, and succeeds with a lower `--committees`. [members-26](bug-members-26-migrate-keeps-removed-joiner.md) and [members-27](bug-members-27-move-seats-dead-validators.md) were other faults of that flag. |

## Fixed: archive look-ups that time out after 25 s

An independent tester (a model) of clients' records saw six under overlapping faults. They need neither faults nor cheaters. Each run had 20 validators
in 2 committees on 4 cores, 5 s epochs and 200 transfers/s. New clients, which started from the newest checkpoint, each looked up at most 10 transfers of any age.

| Run | Look-ups | Over 15 s | Timed out |
|---|---|---|---|
| 120 s of faults, 4 cheaters | 299 | 0 | 0 |
| 260 s of faults, 4 cheaters | 457 | 14 | 4 |
| 240 s, no faults, 4 cheaters | 487 | 7 | 0 |
| 240 s, no faults, no cheaters | 497 | 5 | 1 |

No answer was wrong: each timeout reported an unknown outcome, and the check of each record found no violation. Every slow look-up began after the state
had started to prune outcomes. In the last two runs, those through a gateway took at most 6.1 s, and direct ones up to 25 s.

The first guess was the serial reading of segments, which covered only 1.9 s each. But one read takes 3 ms. A client doubles its distance from the transfer until it finds a segment
that its checkpoint proves, and each failed step needs the answers of eight nodes, between which it backed off for about 2 s. It now asks the next node at once.

Measured with 16 validators on 3 cores, 5 s epochs and 200 transfers/s, 16 look-ups each, in this order on one network: 0.7-1.3 s with the change, 7.7-10.4 s without, 1.1-1.8 s with it.
`TestReadAsksTheNextNodeAtOnceAfterNotFound` covers it. No run had faults or long round trips.
