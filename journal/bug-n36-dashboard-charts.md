# N36 and N37: wrong figures on the dashboard

Found by an independent tester (a model), testing the dashboard. Charts showed false outages, peaks and low latency, and a balance went backwards.

**Cause.** Samples went by block time, and missing ones were zeros. Balances came from any node.

**Fix.** Samples go by the root time of finality, and are left out around any shard's silence of over 3 s. Stale capacity and a joiner's next move are `unknown`,
a self-payment shows both amounts, invalid UTF-8 is escaped, and the reason for a trust score counts excused votes.

The gateway's part of the balance is N22. A browser showed three more faults:

| Fault | Fix |
|---|---|
| The page took a lower root height from a replaced gateway, and showed a frozen gateway's balance unmarked. | It keeps its own lowest root height, and marks the balance while the gateway lags. |
| A slow look-up overwrote a later one: 200, 100, 200. | One refresh of a look-up runs at a time. |
| After omitted samples, the summary showed the last one before them as the current load. | The status has the gateway's time, and an old sample is `unknown`. |

**Cost.** One stalled committee blanks both charts. A look-up makes one more call.

## Tests

`dashboard.test.js` has a test for each row, which failed without its fix.

`charts.test.js` runs `bench` at 100 payments/s, and pauses a committee, the root and the gateway for 12 s each. It compares each tooltip in Chromium with the record of `bench`.
On b671b9f it reported 10 contradictions, such as 210 transfers/s, and a p99 of 348 ms where at least 3.4 s was expected. With the fix (measured, one run on 4 cores), each shown rate was within
1 transfer/s of that of `bench`, each p99 within 200 ms, and the gaps lasted 15 to 18 s. The test's bounds are wider: they allow a download to be 1.5 s late.

The rewrite of `TestTimelineListsOnlyCompleteSamples` was weaker than the test of b671b9f: it no longer checked the p99, the epoch or an idle leader's report.
`TestTimelineReportsTheSumTheWorstLatencyAndTheNewestEpoch` restores those. The old expectation that a stalled shard still yields samples was the bug.
Of seven mutations of `timeline.go`, two survived both tests, and `TestTimelineOmitsTheSecondBeforeAStallAndIgnoresAnOverwrittenSample` catches them.
