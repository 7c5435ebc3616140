# A paid transfer is reported as expired

Found by an independent tester (a model). The caller had reused its reference buffer.

**Cause.** The transfer aliased the buffer, and the client proved the absence of a body that nobody had signed.

**Fix.** Both clients copy their inputs, and verify a signature that is present before a look-up.

**Test.** `TestChangedTransferIsNeverExpired`, and its equivalent in `vectors.test.js`.
