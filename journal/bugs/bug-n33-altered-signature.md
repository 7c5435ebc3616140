# N33: TypeScript accepts a zeroed signature

Found by an independent tester (a model). `verifyPayment` accepted a proof that Go refuses.

**Cause.** It checked only the body hash.

**Fix.** It verifies the signature by ZIP-215.

**Test.** "the Go and TypeScript clients verify each other's proofs".
