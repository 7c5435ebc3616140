# K6: a settled first credit was ignored

Known from the journal.

## Symptom

A payer was charged the account price for a payee whose credit had settled (`account-price-charged-after-settled.py`). A lagging
validator refused the first spend of such a payee (`first-spend-refused-after-settled.py`).

## Cause

A settled credit can still be staged at the root height of a block, and the charge ignored staged credits. A member took its
own root state for the newest.

## Fix

S23 also defers a transfer whose account price depends on a staged credit. Waiving the price would let a faulty leader create
free accounts with invented credits. A member refuses a payer without an account or fee only at a root block whose timestamp
is not before the request's arrival, and reports no `PENDING` until then.

## Cost

Such a payment waits until the credit is decided, or for [one root pass](bug-merchant-1-staged-credit-delays-payment.md).
A refusal waits for the next root block, and longer by the lead of the member's clock. A member whose clock is
behind by more than its lag can still refuse too early.

## Tests

`TestS23StagedFirstCreditDefersTheAccountPrice`, `TestLaggingMemberDoesNotRefuseTheSpendOfASettledCredit`,
`TestUnknownPayerIsRefusedWithoutBeingPending`.

Format 4 decides the account price by [proofs of payees](../decisions/account-price-of-existing-payees.md) instead.
