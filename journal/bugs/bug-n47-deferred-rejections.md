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

## Why L3 needs the exemption

It weakens L3, so it was removed on trial. Both scripts then still pass, because the change of S23 covers their transfers. But the same
fault needs no fee: a member that lags cannot refuse an unknown payer, so it forwards the transfer, and the client creates the payer
about when the leader gives up holding it. With 4 of 12 honest members that lag by 400 ms at times (simulated, blocks of 250 ms):

| States that a member checks | Members that vote against the honest leader, for a payer created after 0.7 s; 1 s |
|---|---|
| 1, as before | 3; 4 |
| 2 | 0; 4 |
| 3, 4 or 6 | 0; 0 |

The leader refuses by one state, and the member checks that refusal up to 600 ms later. That is 3 blocks, or 6 on a busy shard,
whose blocks take half a round. A refusal is unproven, so the member can only ask whether any of those states justified it. The old rule
and "no honest validator is penalized" therefore cannot both hold.

## Cost

A faulty leader can delay a newly funded transfer by 5 more blocks: 1.25 s at the usual pace, and 7.5 s if it also delays every block to its limit.
A transfer that was already funded is judged as before. A member retains 6 states.

## Tests

`TestL3TransferThatAwaitsCreditsIsNotPassedOver`, `TestS23DefersOnlyATransferWhoseWholeCostStagedCreditsCover`,
`TestL3PayersThatAreCreatedLateCauseNoVoteAgainstTheLeader`, `TestL3TransferOfANewPayerIsPassedOverFromTheFifthBlock`.
