# client5-5: `history --reference` omitted the earlier networks

- **Found by** an independent tester (a model).
- **Symptom:** after a move, a search for a paid order printed nothing, and exited with 0.
- **Cause:** the search returned before the code that reads the earlier networks, or says why it cannot.
- **Fix:** a history and a search end in the same function, which filters the earlier events by the reference.
- **Test:** the test of a migrated cluster's history in `cmd/salvora/migrate_test.go`.
