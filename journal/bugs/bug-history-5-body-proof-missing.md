# An honest page lacks a body proof

Found by an independent tester (a model), checking client histories. The first fix of K7 caused it. A history or feed failed permanently at a block
in which a transfer that paid an account price also paid the account, before the account's own debit.

**Cause.** The gateway counted the incoming transfer's body proof as the block's. Clients read only those of their own debits.

**Fix.** Only a debit's proof counts. Such a block has the proof twice.

**Test.** `TestFirstDebitHasABodyProofAlsoAfterAChargedCredit` failed without the fix.
