# N56: a gateway stalled on one validator or a full disk

Found by an independent tester (a model), testing the merchant's tools. It stayed on a validator that was cut off, and spun on a full disk.

**Cause.** An old head counted as no news, a silent node got the whole download timeout, and Pebble retries a failed flush without a pause.

**Fix.** Downloads refuse a head below the lowest root height, survey other nodes when blocks are old, and time out on silence. A failed flush ends the process with code 1.

**Cost and limits.** Extra reads of the heads during a halt.

**Tests.** `TestBlockDownloadLeavesAFrozenNode` and `TestBlockDownloadLeavesASilentNodeBeforeItsBulkTimeout` fail on b671b9f, and `TestFailedFlushEndsTheProcess` without the fix.
Scripts: `gateway-stays-on-stale-url.py`, `gateway-hangs-on-full-disk.py`.
