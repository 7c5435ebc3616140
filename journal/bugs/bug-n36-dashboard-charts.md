# N36: wrong charts on the dashboard

Found by an independent tester (a model), testing the dashboard. Charts showed false outages, peaks and low latency.

**Cause.** Samples went by block time, and missing ones were zeros. Balances came from any node.

**Fix.** Samples go by the root time of finality, and are left out around any shard's silence of over 3 s.
A browser then showed that the summary took the last sample before such a gap as the current load. The status now has the gateway's time, and an old sample is `unknown`.

**Cost.** One stalled committee blanks both charts.

## Tests

"shows no old sample as the current load" in `dashboard.test.js` failed without its fix.

`charts.test.js` runs `bench` at 100 payments/s, and pauses a committee, the root and the gateway for 12 s each. It compares each tooltip in Chromium with the record of `bench`.
On b671b9f it reported 10 contradictions, such as 210 transfers/s, and a p99 of 348 ms where at least 3.4 s was expected. With the fix (measured, one run on 4 cores), each shown rate was within
1 transfer/s of that of `bench`, each p99 within 200 ms, and the gaps lasted 15 to 18 s. The test's bounds are wider: they allow a download to be 1.5 s late.

The rewrite of `TestTimelineListsOnlyCompleteSamples` was weaker than the test of b671b9f: it no longer checked the p99, the epoch or an idle leader's report.
`TestTimelineReportsTheSumTheWorstLatencyAndTheNewestEpoch` restores those. The old expectation that a stalled shard still yields samples was the bug.
Of seven mutations of `timeline.go`, two survived both tests, and `TestTimelineOmitsTheSecondBeforeAStallAndIgnoresAnOverwrittenSample` catches them.
