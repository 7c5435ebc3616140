# cheaters-7: A fifth made gateways report archived blocks as pruned

Found by an independent tester (a model) of cheating validators. Three of 15 flooded the holders with requests, and answered fetches with
one byte. New gateways with one honest URL logged `pruned`, their feeds lacked a settled payment, and one `watch` ended with a false gap.

| Cause | Fix | Test that failed without it |
|---|---|---|
| Each requester could take half of a holder's upload rate, so three took all of it. | The active requesters share that half equally. | `TestFloodingValidatorsDoNotStarveAnotherRequester` |
| The Go client took 16 invalid segments for `not_found`. That assumed independent draws, but cheaters answer while honest holders are busy. | Invalid segments make a block only unavailable. | `TestInvalidSegmentsNeverProveThatABlockIsPruned` |

With the tester's script, no gateway now reports `pruned`, and all five feeds have the payment (one run).

**Cost.** A holder serves several requesters at 0.5 MB/s in total, not 1 MB/s. If only liars answer, `GetSegment` retries until its context ends.

**Unchanged.** A validator [does not check](bug-merchant-6-false-holder-hides-pruning.md) the certificate of a segment that it passes on, so each forged one costs the client a retry. Flooders still lower each
reader's share of the rate.
