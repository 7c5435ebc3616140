# x4026-5: the TypeScript buyer lost its signal after a garbage collection

**Found by** an independent tester (a model).

**Symptom.** With a Request or a binary body, an abort after 4 s was ignored.

**Cause.** `fetch` got only the signal of a cloned Request, whose controller is held weakly.

**Fix.** Each attempt and each redirect gets the caller's own signal, and its other options, such as `dispatcher`.

**Cost.** None.

**Tests.** "a buyer keeps its signal through a garbage collection" in `paidserver.test.js`.
