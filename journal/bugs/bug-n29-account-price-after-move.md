# N29: the account price was charged again after a slot move

Found by an independent tester (a model) of the ledger.

## Symptom

A small payment cost the account price again once the payee's slot had left the payer's shard
(`account-price-charged-again-after-slot-move.py`).

## Cause

A shard knew a local payee only by its account, which the move deleted.

## Fix

The block that gives up a slot adds its accounts to the payees table. The copies of an aborted import are not added. The
checker follows the same rule. A payer whose own slot moves pays by what its new shard knows, as the rule says.
An independent tester (a model) of merchants showed that case, and that a move to a new genesis forgets the table too. The changelog had claimed more, and is corrected.

## Cost

20 bytes in the former owner for each moved account.

## Tests

`TestPayeeStaysKnownToEveryShardThatHasOwnedItsAccount`, which fails without `recordDepartingAccounts`.

Format 4 decides the account price by [proofs of payees](../decisions/account-price-of-existing-payees.md) instead.
