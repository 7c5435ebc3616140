# A payout's search stopped at a gateway's first gap

A lead of an independent tester (a model), confirmed by a unit test.

## Symptom

A paid row stayed `unknown` although the gateway had its transfer beyond a gap.

## Cause

Every `pruned` answer was taken for the end of the history.

## Fix

The search continues from the gap's `ResumeCursor`, for up to 1,024 gaps.

## Cost

One request for each gap.

## Tests

`TestHistorySearchContinuesAfterAGap`.
