# merchant4-11: a history ended with `pruned` although no event was missing

- **Found by** an independent tester (a model).
- **Symptom:** an account with an opening balance had all its events at the gateway, and still got `pruned`.
- **Cause:** at a gap, the remaining totals were compared with zero, and not with the opening balance. TypeScript has no history, and its feed starts from the opening balance.
- **Fix:** a history fetches the opening proof at a gap, which costs one request.
- **Test:** `TestHistoryIsCompleteIfItsGapHidesOnlyTheOpeningBalance`. Two older tests used the wrong error to wait for pruning; they now ask the gateway directly.
