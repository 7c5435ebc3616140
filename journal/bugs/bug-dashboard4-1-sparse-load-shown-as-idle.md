# dashboard4-1: the dashboard called a network with payments idle

- **Found by** an independent tester (a model).
- **Symptom:** at one payment in 2 s, in bursts and after an overload, it showed "Commit p99 idle" and 0 ms. Low rates were rounded down to 0.
- **Cause:** a latency is known only after its block is final, so a later block reports it. The gateway ignored the reports of empty blocks, and the leader cleared its figure before it built the first of them.
- **Fix:** an idle leader reports once. The gateway gives a report to the samples of the transfers before it. Samples have their `transfer_count`, and the page leaves a latency blank until it has a report.
- **Tests:** `TestTimelineGivesALaterReportToTheSampleOfItsTransfers`, and in the browser "shows the rate and the latency of one payment in 2 s" and "does not call a committee with transfers idle before its report".
