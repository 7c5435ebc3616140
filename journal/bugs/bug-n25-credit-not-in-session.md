# N25: a balance omits a verified credit

Found by an independent tester (a model). It showed after a Go feed event, and in TypeScript after an archived outcome or `verifyPayment`.

**Cause.** Those paths recorded no tokens.

**Fix.** They do. While a payee's owner is unproven after a slot move, the tokens cover all shards, so a read of a stalled shard can wait.

**Tests.** These fail without the fix: `TestS11BalanceReflectsACreditOfTheFeed`, "a balance reflects a payment whose proof the client has verified" and "a balance must reflect a credit that the archive has proved".
