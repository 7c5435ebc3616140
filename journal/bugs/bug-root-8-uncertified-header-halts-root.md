# A header without a certificate halted the root

- **Found by** seed 3 of `TestS17ForgeriesDuringMovesBreakNoPromise/forge-slot-headers`, after an unrelated change had redrawn it.
- **Symptom.** Every honest root leader proposed an invalid block, and the root stayed halted until the simulation ended a minute later.
- **Cause.** A pool leaves a shard leader's own headers unverified, and then checks only the certificates in the built block. A faulty shard leader sent a header with none, so nothing was checked.
- **Fix.** The pool drops a submitted header that has no certificate.
- **Test.** `TestPoolProposesNoHeaderThatItsLeaderSentWithoutACertificate`.
