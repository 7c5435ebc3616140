# operator-11: a stale expiry still paid twice if a file of the new move was missing

**Found by** an independent tester (a model) of the operator's tools, in the fix of [payer-10](bug-payer-10-expiry-from-a-discarded-move.md).

**Symptom.** After a repeated move, a payer had the first move's outcomes file, or lacked `archives/`. Its payout paid every row again, and `pay --record` said that nothing was paid.

**Cause.** A failed lookup left the stored `expired` in force, and the record did not say which genesis had shown it.

**Fix.** A record names the network whose genesis has shown a predecessor's expiry. Under a genesis that does not list that network, the transfer is unresolved
again, so a missing file gives exit code 3 and its name.

**Rejected.** Making every failed lookup unknown: an expiry that the old network itself had proved would then block its payout for good, because archives hold only a day.

**Cost and limit.** A payout writes one small file for each such expiry. An expiry that an earlier release has stored names no network, and gets only the lookup of payer-10.

**Tests.** `TestExpiryFromAnotherGenesisPermitsNoPaymentUntilThisOneShowsIt` and `TestExpiryFromAnotherGenesisIsUnknownWithoutTheFilesOfThisOne` fail without the fix.
The tester's script passes for a stale file, a missing archive and a single payment, once each.
