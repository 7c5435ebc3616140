# One client held both pins of a member, and denied an audit

Suspected by an independent tester (a model) of the API's limits, and reproduced on the simulated clock.

**Symptom.** While one client read two old states, a download of another failed with `pruned` after 12 blocks.

**Cause.** A lease had no owner, and only an idle one could be replaced.

**Fix.** A lease belongs to a client, which may hold two. A client without one displaces the newest lease of an owner with two.
One address has another pseudonym at each routing node, so against a direct client all routed ones count as one owner. An address is
thus at most two owners, and a member now has three leases. A second user takes over a lease whose owner has another, or that
owner could have it displaced.

**Cost.** A member can retain three old states instead of two.

**What remains** belongs to [K25](bug-k25-addresses-take-all-slots.md). Three addresses hold all leases. So does one that calls three
nodes, against a download that is routed too. A Go client that knows the members' URLs calls them directly.

A member receives the same messages from one client of three nodes as from three honest audits. A rule that frees a lease for the fourth download therefore
lets four honest ones end each other for ever. Sending the client's address would disclose it to every validator, and a faulty node could invent it.
A routed download now [tries four members](bug-ledger-5-corrupt-chunk-holder.md), so all four must be full.

**Tests.** `TestOneClientCannotTakeAllLeases`, `TestRoutedRequestsCannotTakeTheLeaseOfADirectClient`.
`TestClientOfManyNodesCannotTakeTheLeaseOfARoutedClient` is expected to fail.
