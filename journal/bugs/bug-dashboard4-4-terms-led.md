# dashboard4-4: "0 terms led, 1 failed"

- **Found by** an independent tester (a model).
- **Cause:** the count is of completed terms, as `salvora validator` calls them.
- **Fix:** the page uses that word.
- **Test:** "explains a validator's score, and shows its rewards under its address", in the browser.
