# Paid requests reported an unknown outcome as a loss

An independent tester (a model) saw two wrong messages in a run with outages of 70 s. No funds were lost.

| Message | Cause | Fix |
|---|---|---|
| TypeScript: `the open of a hold is expired: insufficient funds`, for a payer with about 1,000,000 | The default reason of a rejection applied to every status | It applies only to `rejected` |
| Go: `charges of a hold were not collected`, although the chain had all 900. TypeScript had the same code. | The last capture executed, its receipt timed out, and the next read came after the expiry. The ledger deletes a closed hold's record, so that read cannot tell a capture from a release. | Before it sends a capture, the server stores the total that it would reach. A proved failure restores the previous total. If the hold then closes, that part gives `ErrCollectionUnknown` or `CollectionUnknownError`, and only the rest is a loss. |

The fix costs a second fsync for each capture. The server could instead store every unresolved transfer and request its outcome. That was not built:
an outage leaves one every 10 s, and the request can end as unknown too. The payee's history has the answer.

The tests are `TestCaptureWithAnUnknownOutcomeIsNoLoss` and two in `holds.test.js`. They close the hold with a void, which deletes its record as an expiry does.
