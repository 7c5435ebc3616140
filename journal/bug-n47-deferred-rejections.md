# N47: deferred rejections deposed honest leaders

Found by an independent tester (a model) of the ledger.

## Symptom

Payments of a whole balance, sent while credits arrived, made a committee vote out its leaders
(`deferred-rejections-depose-honest-leaders`).

## Cause

A leader selects transfers by the state before its block, and members judged it by the state after. Staged credits make those
differ. S23 also ignored fees and the account price, so it deferred transfers that no credit could fund.

## Fix

S23 compares the whole cost with the spendable balance. A member counts a transfer as passed over only if it awaited no credit
in any of the last 6 states, which include the one by which the leader held or refused it.

## Cost

A faulty leader can delay a newly funded transfer by 5 more blocks. A member retains 6 states.

## Tests

`TestL3TransferThatAwaitsCreditsIsNotPassedOver`, `TestS23DefersOnlyATransferWhoseWholeCostStagedCreditsCover`.
