# merchant4-8, public4-10: redirects were charged and refused, or never paid

**Found by** an independent tester (a model), at format 4.

**Symptom.** A Go buyer paid for a redirect, and its call ended with the 402 of the target. A TypeScript buyer never paid for a URL behind a free redirect.

**Cause.** Go follows a paid redirect without a payment, so that a call costs at most one price, and returned the target's refusal. TypeScript ignored the offer of each redirected response.

**Fix.** If the target of a paid redirect fails, Go returns the redirect itself. TypeScript pays at the final URL, without credentials of another origin. `fetch` hides whether a redirect has changed the method, so the 402 names it. Making redirects free was rejected: a redirect to a signed URL can be what a request buys.

**Cost.** A TypeScript buyer pays a redirected POST only at a seller with this fix.

**Tests.** The first two cases of `paidconformance.test.js`.
