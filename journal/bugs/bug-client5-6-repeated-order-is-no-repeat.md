# `IsRepeat` was false twice for one order

Found by an independent tester (a model).

**Symptom.** A second long-running payer repeated an order 2 s later, and was told that it had paid it.

**Cause.** It lacked the newest debits, so it chose the same anchor and signed the same bytes. Only signatures were compared.

**Fix.** In both clients, a debit that the account proof before the signature already counts is a repeat.

**Cost.** Calls whose proofs both precede the execution still cannot be told apart, and the field's comment says so.

**Tests.** `TestEqualBytesOfAnEarlierCallAreARepeat`.
