# Large transfers of a few payers made other payers `busy`

**Found by** an independent tester (a model) of quotas and queues. K12's fix (3ae6a69) caused it.

**Symptom.** While a few payers flooded a committee with transfers of many payees, 12-16% of another payer's payments got `busy`.

**Cause.** The leader trims its queue to an equal share for each payer. It refused a payer's first transfer as `overloaded` if that
transfer alone exceeded the share. A member extends that reason to all of its payers.

**Fix.** The leader reports `overloaded` only if a share cannot hold one payment. Otherwise it reports that this payer is over its share.
It has no cost.

**Test.** `TestTrimReportsOverloadOnlyIfNoPaymentFitsAShare` fails without the fix. With it, the tester's script got `busy` for 0 of 100 payments.
