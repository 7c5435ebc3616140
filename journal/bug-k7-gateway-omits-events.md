# K7: a gateway can omit an event

Known from the journal. A page without a payment, or without its `account_price`, verifies.

**Cause.** Headers commit to transfers by position, not by account. Showing that a range has no event of an account needs all of its transfers, or a new commitment by account in each block. Comparing balances misses omissions that cancel, and needs past states.

**Fix.** None; open. The price could be proved today by requiring a body proof with each event that the account paid. There was no time for that.

**Cost and limits.** None.

**Tests.** `TestFeedRefusesAPageThatOmitsAnEvent` is expected to fail.
