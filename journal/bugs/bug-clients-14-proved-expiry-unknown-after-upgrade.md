# clients-14: a payout row whose expiry v0.1.0 had proved was unknown after the upgrade

**Found by** an independent tester (a model) of the gateway and clients. The second fix of [operator-11](bug-operator-11-stale-expiry-without-files.md) caused it, so no release had it.

**Symptom.** A payout's transfers expired on v0.1.0. After an ordinary upgrade, the payout ended with exit code 3 for good, because that release has no archive.
A single payment was not affected in a run with the released programs: its record holds the reason.

**Cause.** b671b9f stores an expiry from a discarded move in the same bytes as one that the network proved, so both need a file of the move.

**Open.** Each attempt let the expired payout pay once, but could pay another twice, which is worse. All were undone. The error says how to pay the rows.

| Attempt: accept the expiry if | Result |
|---|---|
| The file was modified before the old network's watermark, and within 2 minutes of `valid_until` | It [paid twice](bug-payer-12-resumed-network-pays-twice.md) if the old network ran on after a discarded move. |
| Also, the record has no index entry, which v0.1.0 never wrote | A renamed record paid twice. |
| Also, the payer has no such entry at all | The testers' scripts passed, but by the code a lost index still pays twice. |
| The group has version 1 | Not built: b671b9f rewrites a group in its original version. |

**Test.** `TestPayoutExpiryOfAnUnknownSourceIsUnknown`. Since format 4, an export and `pay` [stop with the next step](../decisions/move-preconditions.md).
