# N44: a wrapped fee counter stopped a shard

Found by an independent tester (a model) of the ledger.

## Symptom

After 2^64 units of fees, the shard never paid again (`cumulative-fees-overflow.sh`).

## Cause

Rewards return fees to accounts, so the counter can exceed the supply. The root refused its wrap as a decrease.

## Fix

The counter is modulo 2^64, like the treasury's other sums. The root accepts a lower value if one block can collect the
difference. The checker adds in the same way.

## Cost

The `fee_sum` of an audit is modulo 2^64.

## Tests

`TestCumulativeFeesWrapAround`.
