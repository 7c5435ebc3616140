# K24: A peer pinned 8 epochs of snapshots

Known from the journal. Each request renewed a lease, and only a snapshot's age limited it.

**Fix.** All peers together lease the three newest outdated snapshots at most.

**Cost.** Faulty peers that lease newer snapshots can end a download that has lasted over three more checkpoints.

**Test.** `TestUnboundedGrowthFromRenewedLeases` now requires 5 snapshots instead of 8.

## K24, root part: a proposal with a second nonce is verified at each replay

- **Found:** known from the journal.
- **Cause.** Only an identical signature counted as a repeat, so another valid one of the same hash cost two checks and no throttle.
- **Fix.** A signature of the stored hash proves no conflict, and is dropped unverified. It costs nothing.
- **Test.** `TestS5ForgedProposalSignatureNeitherCausesNorHidesAReport`.

## K24, root part: a faulty leader's invalid blocks hold 128 MiB

- **Cause.** A member accepted the fragments of a full message for each of the 16 views of a nearby run.
- **Fix.** One leader's current proposals may total 16 MiB, compressed, which is also what a relay uploads for it.
- **Cost.** A leader whose blocks averaged over 1 MiB would lose the rest of its run. A full block of headers has about 48 kB.
- **Test.** `TestUnboundedGrowthByTheMessagesOfOneOrigin`.
