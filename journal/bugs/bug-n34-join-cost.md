# N34: `validator init` printed too low an amount

Found by an independent tester (a model) of the operator's tools.

**Symptom.** On a network with an account price, `join` refused the amount that `init` had printed (`init-amount-too-low.sh`).

**Cause.** The amount omitted the account price, which must stay in the account.

**Fix.** `join_cost` is the bond, the fee and the account price. It costs nothing.

**Test.** `TestJoinCostIncludesTheAccountPrice`.
