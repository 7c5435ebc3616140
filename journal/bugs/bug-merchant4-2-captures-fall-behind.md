# merchant4-2, merchant4-3: captures fell behind until the holds expired

**Found by** an independent tester (a model), at format 4.

**Symptom.** After a restart behind a rate-limited gateway, a Go seller collected 4,565 of 75,000. Without a fault, a TypeScript seller collected 1,525 of 20,000. Both had a shortened margin.

**Cause.** Go started every due capture at once, and their reads used up the rate limit until each timed out. TypeScript started at most 32 a second, oldest first, so it reached each hold after its release. Neither refused work.

**Fix.** One schedule in both languages: bounded attempts that start when another ends, the order of expiry, a window for each shard, and 503 for a request that the measured rate could not collect. `CaptureAll` uses the same queue. [The states of a paid request](../decisions/paid-request-states.md) has the options that were rejected.

**Cost.** An overloaded seller delays new holds and refuses requests, and so does one whose captures on a shard have failed for a whole margin.

**Tests.** `schedule_test.go`, and the schedule's test in `paidserver.test.js`. Both simulate the ledger.
