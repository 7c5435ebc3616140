# client5-4: a statement waited for credits from after its period

- **Found by** an independent tester (a model).
- **Symptom:** while a shard was stalled, its accounts got no statement for a period that had ended before the stall.
- **Cause:** the account's proof had to cover the current heads, and so every later credit to that shard.
- **Fix:** if a second proof still lacks a head, the statement fetches that shard's last header of the period from the gateway, and needs only that one covered.
- **Cost:** one segment for each such shard; none if the second proof covers the heads. A gateway with `--account` has only the archived segments, so there the period's last block must be archived.
- **Test:** `TestStatementWaitsOnlyForTheCreditsOfItsPeriod`, which also shows that a credit in the period's last millisecond still fails it.
