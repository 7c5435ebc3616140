# payer4-13: TypeScript ignores unknown options of `Client` and of calls

Found by an independent tester (a model). `after`, a `maxCharge` in the options of `payOrder` and a misspelled `maxAgeMs` had no effect.

**Cause.** Only the objects that get signed had their keys checked.

**Fix.** The constructor, `watchPayments` and every call check their options, and refuse a bare `AbortSignal`. docs/api.md says that TypeScript has no `after`.

**Test.** "every call refuses an unknown option" in `orders.test.js`.
