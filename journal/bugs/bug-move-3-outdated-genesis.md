# An outdated genesis reported paid rows as unpaid

Found by an independent tester (a model) of the move to a new genesis.

**Symptom.** A payer paid with the new genesis, and repeated the command with the one from before the move. A payout counted its paid rows as
`unpaid` and overwrote `--outcomes`. A paid payment with an abandoned default record gave exit code 1.

**Cause.** Records and index entries are named by network, and only the networks that the genesis lists were read. A genesis cannot list its successor.

**Same mistake elsewhere.** The index entry of a lost named record was ignored too. The outdated run also deleted the index's `unfinished` marker,
after which a lost record let a payout of another name pay rows twice.

**Fix.** A moved network never runs again, so only a verified balance shows that an unlisted network is unrelated. Without one, a payout whose record or
index names an unlisted network reports its open rows as `unknown`. A single payment that fails before it signs gives exit code 3 if an equal
one is recorded on such a network. The marker stays while the record may have an unfinished payout on any network.

**Rejected.** Refusing every record with an unlisted network would stop one key from paying on a test network and a production network.
The failure of the balance read cannot decide either: the old addresses may not answer at all.

**Cost.** While its network is down, a key that has paid a file on an unrelated network gets exit code 3 and `unknown` instead of 1 and `unpaid`.

**Tests.** `TestOutdatedGenesisReportsNoPaidRowAsUnpaid`, `TestOutdatedGenesisKeepsTheUnfinishedMarker` and
`TestPaymentOnASuccessorIsUnknownWithTheOutdatedGenesis` failed before the fix. `TestOneRecordPaysOnTwoUnrelatedNetworks` and
`TestFirstPayoutOnAStoppedNetworkIsUnpaid` cover ordinary use, and pass without it too.
