# N6: overlapping runs of a payout both paid

Found by an independent tester (a model) of the payer's commands.

## Symptom

Two runs with `--record 2027-03`, from two directories, paid every row (`payout-overlapping-runs.sh`).

## Cause

Each checked the other records once, without a lock, and then waited for the network.

## Fix

Each group is checked against the index, signed and stored under the payer's lock. Another record is read again only if it
has gained a group. A lock for the whole run was rejected, because a long payout would make the payer's other commands time
out.

## Cost

Each group lists the payer's records. Two concurrent payouts that share a row need `--new`.

## Tests

`TestOverlappingRunsPayEachRowOnce`.
