# clients-4: a TypeScript feed with a null cursor never yielded

An independent tester (a model) of the clients read this in the code.

**Symptom.** With `cursor: null`, which an empty store returns, `watchPayments` gave no event and threw no error.

**Cause.** The default covered only `undefined`. The request then had an empty cursor, so the check of each [page's start](bug-clients-1-replayed-page.md) took the answer for a replay, and retried.

**Fix.** `null` means the genesis, like `undefined`.

**Test.** "a null cursor from an empty store starts at the genesis" failed before the fix, and passed 20 of 20 runs on a loaded machine after it.
