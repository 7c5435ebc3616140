# K8: a resumed payment stayed unknown

Known from the journal. It showed from a newer checkpoint, and after a move (`resumed-payment-stays-unknown.py`).

## Causes

1. A checkpoint verifies no earlier segment.
2. The outcomes file holds only the replay tables, and a move left the archives behind.
3. The genesis has one watermark, the highest of all slots. If a shard had stalled for minutes, as is likely before a move, every
   transfer that waited for it counted as pruned. This one was found by reading the code.

## Fixes

1. The clients find a segment after the checkpoint and follow its hashes back, which downloads every block between.
2. A move publishes one verified copy of each archived segment, with the epoch transitions, in `archives/NETWORK_ID`. `pay` searches
   it by the rule that it uses online. Each segment is verified from the first root committee, and one that a root block after the
   export proves is ignored. A missing segment gives `unknown`, never `expired`.
3. The outcomes file lists each slot whose watermark is lower.

| Option for the move | Why not |
|---|---|
| Add the archives' outcomes to the outcomes file | It is read whole: 171 GB after a day at 60,000 transfers/s (extrapolated). The network id would depend on whose archives the export had, and on their gaps. |
| Let the new validators serve the old segments | It needs holders, retention and peer messages for a second network, and every old encoding in the validator. |

## v0.1.0

That release has no archive, so a payment that it had pruned was `unknown` before the move too. Its blocks survive only in a gateway's store,
and for the last epochs in the validators' logs. `pay` and payouts now read both from `predecessors/` beside the genesis, as `ledger history` does.
A transfer counts only in a block that the new genesis continues. Absence gives `expired` only if the files reach the network's last
root block, and the times of the blocks beside each gap put that gap outside the 120 s before `valid_until`. At first any gap, such as a gateway's retention leaves, gave `unknown`.
`TestPaymentThatFormat1HasPrunedGetsItsOutcomeAfterAMove` and `TestOnlyMissingBlocksOfItsValidityPeriodLeaveATransferOfFormat1Unknown` failed before. The first such outcome reads the whole old store, and none has a proof.

**What remains.** A payer without those files gets `unknown`, which is no wrong answer. Once every copy of the block is deleted, no fix is possible: the state has
only balances, and a paid transfer leaves the same ones as an equal transfer with another id.
A move and `pay` [stop with the next step](../decisions/move-preconditions.md) instead.

## Cost

A move reads, verifies and writes one copy of the archive, and `ledger import` does so again. `migrate` took 0.8 s for 5 MB of archive
(one run, 4 loaded cores); a large archive was not measured. A later move copies the earlier archives too, until the operator deletes
them. The outcomes file grows by up to 33 bytes for each slot.

## Tests

`TestPrunedTransfersGetOutcomesAndProofsFromTheArchive`, and those in `internal/command/migrate/archive_test.go`.
`TestFormat2ExportsAsItsOwnReleaseDid` now adds the watermark records to the expected file, and compares the rest byte for byte.

A cluster of b671b9f ran for three minutes under load, and was killed and migrated. A payout of 3,000 rows that was killed at its start
then finished with the exact sum, and an early and a last payment got their outcomes and proofs. On a cluster of b4ee068 the
last payment did, and the early one and 128 rows stayed `unknown`. No row was paid twice.
