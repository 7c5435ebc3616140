# K24: A peer pinned 8 epochs of snapshots

Known from the journal. Each request renewed a lease, and only a snapshot's age limited it.

**Fix.** All peers together lease the three newest outdated snapshots at most.

**Cost.** Faulty peers that lease newer snapshots can end a download that has lasted over three more checkpoints.

**Test.** `TestUnboundedGrowthFromRenewedLeases` now requires 5 snapshots instead of 8.
