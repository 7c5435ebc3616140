# K20: a root leader's conflicting proposals go unpenalized

- **Found:** known from `sleeper-strike`, which left one of 103 offenders without a penalty.
- **Cause, from reading.** Proposal signatures that arrived after their epoch were dropped. Unverified ones entered the
  comparison window, so forged ones evicted real ones.
- **Fix.** A signature is verified before it is stored. A member sends its unadopted proposals when an epoch ends, and compares
  those of the previous epoch too.
- **Cost.** The previous epoch's chain stays in memory.
- **Tests.** `TestS5ProposalsAreComparedAfterTheirEpoch`, and `TestS5ForgedProposalSignatureNeitherCausesNorHidesAReport`, which now
  requires the first forgery to be refused. With 200 validators, `sleeper-strike` then penalized all 40 offenders; it was not run with 1,000.

## A proposal after a later final block

An independent tester (a model) of the documents noted that this escape was still listed. A member that had missed the first proposal kept the second to itself, because
it had pruned that view's certificate. It now sends the signature to the following leaders, as for any unadopted proposal. That costs a lagging member one small
message for each view and leader. `TestS5ConflictingProposalAfterALaterFinalBlockIsReported` failed before.
