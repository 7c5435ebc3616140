# merchant-2: the changelog denied a second account price

Found by an independent tester (a model) of merchants.

**Symptom.** After its own slot had moved, a payer paid the account price again for a small payment to an earlier payee. The changelog said that a slot move causes no second price.

**Cause.** The fix of [N29](bug-n29-account-price-after-move.md) covers a payee that leaves. The table of known payees stays with the shard, so a payer that moves pays by what its new shard knows.

**Fix.** That charge follows the documented rule, which b671b9f has too. The changelog had claimed more, and is corrected, and the payers' guide names the case. The code is unchanged, so there is no new test.

Format 4 decides the account price by [proofs of payees](../decisions/account-price-of-existing-payees.md) instead.
