# clients-14: a payout row whose expiry v0.1.0 had proved was unknown after the upgrade

**Found by** an independent tester (a model) of the gateway and clients. The second fix of [operator-11](bug-operator-11-stale-expiry-without-files.md) caused it, so no release had it.

**Symptom.** A payout's transfers expired on v0.1.0. After an ordinary upgrade, the payout ended with exit code 3 for good, because that release has no archive.
A single payment was not affected in the script below: its record holds the reason.

**Cause.** b671b9f stores an expiry from a discarded move in the same bytes as one that the network proved, so both needed a file of the move.

**Fix.** The modification time of the record file separates them. A predecessor's watermark is at least 60 s before its last block, and a moved network never runs again, so
a file that is not newer than the watermark was written before any move. The time must also be within 2 minutes of `valid_until`, which excludes a constant
from an archiver and a ledger time in the future. The first run then names the old network in an expiry file, because a later write changes the time.
A file of the move that shows the transfer as paid still takes precedence. An expiry file that names a listed network now also needs no second lookup.

| Rejected | Why |
|---|---|
| Trust groups of version 1 | b671b9f rewrites a group in its original version, so it would pay twice. |
| Trust every record without b671b9f's index entry | That entry is in the home directory, which a container loses. Since [payer-12](bug-payer-12-resumed-network-pays-twice.md), both conditions must hold. |

**What remains.** The row stays `unknown` if no file of the move covers it, and its record file was rewritten or copied over 2 minutes after the expiry. The two sources are then
identical; the case `written after the move` of the first test shows that nothing is paid. A second payment needs all of: a discarded move under b671b9f, missing files, and either a payer's clock that is
over a minute behind by an amount that hits the window, or an old network that ran on while the payer used that move within 2 minutes of the expiry.

**Tests.** `TestExpiryThatAnEarlierNetworkProvedNeedsNoFilesOfTheMove` fails without the fix. `TestOnlyAFileFromBeforeTheStopAndNearTheExpiryShowsItsSource` covers the bounds.
`TestCopiedExpiryOfAnEarlierReleaseNeedsNoFilesOfTheMove` is expected to fail.
With the programs of v0.1.0 and b671b9f, the expired payout ended with exit code 3 before the fix and paid once after it, and a paid one from a discarded move was not paid again (one run each).
