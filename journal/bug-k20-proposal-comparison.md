# K20: a root leader's conflicting proposals go unpenalized

- **Found:** known from `sleeper-strike`, which left one of 103 offenders without a penalty.
- **Cause, from reading.** Proposal signatures that arrived after their epoch were dropped. Unverified ones entered the
  comparison window, so forged ones evicted real ones.
- **Fix.** A signature is verified before it is stored. A member sends its unadopted proposals when an epoch ends, and compares
  those of the previous epoch too.
- **Cost.** The previous epoch's chain stays in memory.
- **Tests.** `TestS5ProposalsAreComparedAfterTheirEpoch`, and `TestS5ForgedProposalSignatureNeitherCausesNorHidesAReport`, which now
  requires the first forgery to be refused. With 200 validators, `sleeper-strike` then penalized all 40 offenders; it was not run with 1,000.
