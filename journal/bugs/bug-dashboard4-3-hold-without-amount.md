# dashboard4-3: a hold's open and void had no amount and no payee

- **Found by** an independent tester (a model).
- **Cause:** the page showed only payments, and the terms are encoded in the hold's id.
- **Fix:** an event has `hold_amount` and `hold_capture_key`. The page shows them as `history` does.
- **Test:** "shows an account's holds", in the browser.
