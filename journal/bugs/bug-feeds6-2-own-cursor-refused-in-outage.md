# feeds6-2: a restarted gateway refused its own cursors in an outage

- **Found by** an independent tester (a model). The fix of client5-2 had caused it.
- **Symptom:** with the validators down or the root halted, a stored cursor got `behind: no validator has proved the cursor`, although the store had the payment.
- **Cause:** the verified root blocks were only in memory. For any other block, the check first asked for a new tip, which a halted root does not have.
- **Fix:** the store keeps each root block that the gateway names in a cursor, forwards, or follows a shard with, for the retention time. It is synced before the cursor is sent.
  The same write raises the store's newest root block, so a store that knows a lost block reports the fork. An unknown block is first proved against the verified tip, even a stale one.
- **Limit:** without any validator, a root block that this gateway has never seen gets `unavailable`, because it may be of a lost chain. The salvage of a damaged database copies only the newest root block.
- **Cost** (computed): at most one synced write and one key of about 40 bytes for each root block.
- **Tests:** `TestRestartedGatewayAcceptsItsCursorsWithoutValidators`, `TestGatewayProvesAnUnknownCursorAgainstItsStaleTip`, `TestRootBlocksAreKeptInAnyOrderUntilTheyArePruned`.
