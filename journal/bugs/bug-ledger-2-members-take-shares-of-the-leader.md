# A faulty member could make a leader refuse the transfers of honest ones

Suspected by an independent tester (a model) of cheating validators, and reproduced on the simulated clock.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An honest member answered all its clients with `busy` | A faulty one filled its own share, and named the other as `Forward.Origin` | A refusal names the relay. A member takes it only for a transfer that it sent through that relay, and extends it to no other | `TestForgedOriginCausesNoRefusalAtAMember` |
| The leader answered, and so dialed, any validator | A member named it as `Forward.Origin` | The origin must be assigned to the shard | `TestLeaderAnswersNoOriginOutsideItsCommittee` |
| The leader refused a relay's own clients | Relayed transfers counted against the relay | They have a separate share | `TestRelayedTransfersDoNotUseTheShareOfTheRelay` |
| 20 members left no capacity for waiting or held transfers, and 16 leaders none for pushed credits | Owners that fill a `Quota` in turn leave 1/2^n | `Quota.MinShare`, because these owners are few | `TestMembersThatFillInTurnLeaveAnotherItsShareOfTheQueue`, `TestMembersThatFillInTurnLeaveAnotherItsShareOfHeldTransfers`, `TestLeadersThatFillInTurnDisplaceNoPush` |

The set of early shard messages already evicts from its largest owner.

## Cost

A refusal is one to four bytes longer. Faulty members can still fill the relayed shares, and so take about half of a
leader's verification. The queue can exceed its bound by 256 payments for each share, and the credit buffer can double.
