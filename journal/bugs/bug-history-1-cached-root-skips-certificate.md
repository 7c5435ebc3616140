# A known root block skips its certificate

Found by an independent tester (a model). A gateway stored, and `pay --proof` wrote, an invalid proof.

**Cause.** The light client cached the header's hash.

**Fix.** It caches the hash of the whole root proof, so each distinct certificate costs one check.

**Test.** `TestCertificateOfAKnownRootBlockIsVerified`.
