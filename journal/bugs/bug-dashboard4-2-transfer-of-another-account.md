# dashboard4-2: a gateway with chosen accounts denied a committed transfer

- **Found by** an independent tester (a model).
- **Symptom:** a look-up of another account's transfer said "No final transfer was found."
- **Cause:** the page could not know that the gateway keeps only some accounts.
- **Fix:** the gateway's status has `keeps_chosen_accounts`, and each look-up of an id then says so.
- **Test:** "says that a gateway with chosen accounts lacks the transfers of others", in the browser.
