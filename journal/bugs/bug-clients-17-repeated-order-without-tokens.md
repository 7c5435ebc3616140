# clients-17: a read missed an order that its client had repeated

**Found by** an independent tester (a model), in a random history. No release had it.

**Symptom.** With the payee's committee stalled, a repeated order returned `committed`, and the same client then read a balance of 0. `salvora pay` printed no tokens.

**Cause.** A debit from a journal, a download or a conflict has no block, so its tokens come from the heads. Go stored them only once the awaited status was reached,
and not if the wait ended early. TypeScript never stored them.

**Fix.** Both clients store the tokens before they report `committed`. If no node proves the heads, the outcome is unknown, and the order can be repeated.
Before any slot move, only the payer's shard counts as a source, so another shard's credits delay no read. After one, every shard does.

Two more paths had no tokens: Go's `CheckPayment`, and the report of a payout. Holds, late outcomes, feeds and statuses had them.

**Rejected.** Storing the tokens of every debit that `ListDebits` returns. Each named `pay` calls it, so its read of a payee in a stalled shard would have waited for
unrelated earlier payments. A caller asks with `Payer.ReadTokens` instead, as a payout does at its end.

**Tests.** `TestS11ReadReflectsACommitThatAnotherClientHasSent`, `TestRepeatedOrderIsNotCommittedWithoutTokens` and the S11 test of `holds.test.js`. All failed before.
In the tester's script, all four reads now wait.
