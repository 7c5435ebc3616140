# N50: unsigned headers of a future term stayed in memory

**Found by** an independent tester (a model), of the peer protocol.

**Symptom.** 200 identities without a seat each sent 48 headers of term 2^30, and a validator kept 1.5 GB (`future-term-headers-never-pruned`).

**Cause.** The pool cannot verify a header of an unknown term, and pruned it only when that term ended. Every registered identity had an inbox,
and a header's lists could have `MaxShards` entries in a network of one shard.

**Fix.** `pool.canHoldHeader` bounds all three factors. The sender needs a seat, no list may exceed the shard count, and the term is at most one after
the newest known one. Each epoch ends a term, so such a header is pruned within a few epochs. A bound on the term alone would have
left the same attack with the next term.

**Cost.** A root leader that lags by two terms drops a valid header, until its sender repeats it. A cheater with a seat can still hold 48 headers of ordinary size.

**Test.** `TestUnboundedGrowthPoolDropsHeadersThatCannotBecomeFinal`. The script now measures 71 MB.
