# N36 and N37: wrong figures on the dashboard

Found by an independent tester (a model), testing the dashboard. Charts showed false outages, peaks and low latency, and a balance went backwards.

**Cause.** Samples went by block time, and missing ones were zeros. Balances came from any node.

**Fix.** Samples go by the root time of finality, and are left out around any shard's silence of over 3 s. The balance is N22. Stale capacity and a joiner's next move are `unknown`, a self-payment shows both amounts, and invalid UTF-8 is escaped.

**Cost and limits.** One stalled committee blanks both charts. Open: the reason for a trust score omits excused votes. The charts were not compared with `bench` in a browser.

**Tests.** `TestTimelineListsOnlyCompleteSamples`.
