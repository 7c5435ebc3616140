# history-12: no upgrade step replaced the TypeScript package

**Found by** an independent tester (a model) of clients' records, on real processes.

**Symptom.** After the changelog's steps, the package of b671b9f worked until a feed needed the body of a block with `deferrals`. It then threw `InvalidProofError` at every resume.

**Cause.** The package reads no genesis, so it cannot refuse a newer format, and no step said to replace it.

**Fix.** The changelog has that step. The released package cannot be changed, so there is no test.
