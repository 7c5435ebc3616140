# feeds6-1: a refilling gateway moved a cursor backwards

- **Found by** an independent tester (a model).
- **Symptom:** a program passed a `c3` cursor to a new gateway's `WatchPayments`, stored the first message's cursor, and resumed. It got the payments 1, 2 and 3 again.
- **Cause:** the position of a `c3` cursor is its coverage. The gateway converts that to offsets only over stored blocks, and its responses dropped the coverage.
  By reading, it also ignored the cursor's bound, and so repeated the events before that to a reader that does not verify.
- **Fix:** `chain_cursor`, and `cursor` and a gap's cursor without proofs, keep the coverage until a stored block of every shard is beyond it. They are `c3` cursors of the new kind `gatewayfeed`.
  A feed without proofs starts at the bound.
- **Rejected:** returning the request's own kind, because its totals would be wrong after the first event. Sending nothing until the offsets are exact, because one stalled or retired shard would stop the feed.
- **Cost:** verifying clients and histories refuse the new kind. With a retired shard, such a feed may keep it, and reads up to one header per shard for each page.
- **Open (c2-after-c3):** with proofs, the `cursor` field must stay `c2` for released light clients, and can still move backwards. Those clients keep their own cursor.
- **Tests:** `TestRefillingGatewayReturnsNoCursorBeforeTheRequestedOne`, `TestPlainFeedRepeatsNoEventBeforeTheBoundOfItsCursor`.
