# public4-8: a shared cache served a paid response to anyone

**Found by** an independent tester (a model), at format 4.

**Symptom.** With `Cache-Control: max-age=60` from the handler, nginx served 10 of 10 unpaid requests.

**Cause.** The seller set its header before the handler, which replaced it.

**Fix.** When the header leaves, the seller adds `private`, keeps only the directives for the buyer's own cache, and removes the headers that proxies prefer, such as `X-Accel-Expires`.

**Tests.** The first case of `paidconformance.test.js`.
