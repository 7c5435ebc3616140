# operator-11: a stale expiry still paid twice if a file of the new move was missing

**Found by** an independent tester (a model) of the operator's tools, in the fix of [payer-10](bug-payer-10-expiry-from-a-discarded-move.md).

**Symptom.** After a repeated move, a payer had the first move's outcomes file, or lacked `archives/`. Its payout paid every row again, and `pay --record` said that nothing was paid.

**Cause.** A failed lookup left the stored `expired` in force, and the record did not say which genesis had shown it.

**Fix.** A record names the network whose genesis has shown a predecessor's expiry. Under a genesis that does not list that network, the transfer is unresolved
again, so a missing file gives exit code 3 and its name.

**Rejected.** Making every failed lookup unknown: an expiry that the old network itself had proved would then block its payout for good, because archives hold only a day.

**Cost.** A payout writes one small file for each such expiry.

**Tests.** `TestExpiryFromAnotherGenesisPermitsNoPaymentUntilThisOneShowsIt` and `TestExpiryFromAnotherGenesisIsUnknownWithoutTheFilesOfThisOne` fail without the fix.
The tester's script passes for a stale file, a missing archive and a single payment, once each.

## An expiry that b671b9f has stored

That release names no network, so the first fix left its expiries in force. With b671b9f's programs up to the discarded move, the tester's script paid 400 instead of 200,
and `pay --record` said that nothing was paid.

| Record | What shows the source | Rule |
|---|---|---|
| A payment | The stored reason, which only a move's files give | It is looked up again. An expiry that the old network proved stands. |
| A payout | Nothing | It is unresolved if its network has format 1 or 2, an open row has its order, it is in that order's last group on its network, and the lookup fails. |

**The same mistake elsewhere.** A payout ignored every expired transfer of the payer's other records, even one that the move's files show as paid. The same rules now apply to those.

**Cost.** This is the rejected option, for the one case in which the two sources leave the same bytes. A row that truly expired on an earlier release, and was not paid
again before the move, stays `unknown` if no published file covers its time. The error says how to pay it.
[clients-14](bug-clients-14-proved-expiry-unknown-after-upgrade.md) showed that cost after an ordinary upgrade, and is open.

**Tests.** `TestExpiryOfAnEarlierReleasePermitsNoPaymentWithoutTheFilesOfTheMove`, `TestExpiryThatAnEarlierReleaseTookFromAMoveIsUnknownWithoutTheFilesOfThisOne` and
`TestExpiryFromADiscardedMoveInAnotherRecordStopsThePayout` fail without the fix. The script then gave exit code 3 without the files and paid once with them, for a payout and a payment (one run each).
