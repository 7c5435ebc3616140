# A TLS reload accepted an unusable chain

Found by an independent tester (a model) of the operator's tools.

**Symptom.** A reload replaced a working certificate with a chain that was truncated, expired or not yet valid, so no client could
connect. In three of the four cases `/ready` stayed 200.

**Cause.** `tls.X509KeyPair` ignores a partial PEM block and all validity periods, and the expiry check read only the leaf.

**Fix.** A partial block is an error, and a valid chain is replaced only by a valid one. Readiness and the expiry metric cover the leaf
and its issuer. Later certificates are not checked, because public chains have carried expired cross-signatures that clients skip. It costs nothing.

**Test.** `TestReloadKeepsAWorkingChain`.
