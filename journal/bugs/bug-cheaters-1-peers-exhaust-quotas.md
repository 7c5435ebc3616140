# Two peers made every validator refuse every payment

**Found by** an independent tester (a model) of cheating validators.

**Symptom.** Two registered identities without a seat sent each validator one burst of requests that wait for 30 s, and 8 of 8
payments failed. Fourteen identities did the same to balance reads.

**Cause.** `bounded.Quota` lets an owner take half of what is free, and never evicts. Owners that fill in turn and hold leave
1/2^n of the capacity. One peer counted as nine owners, one for each size class.

**Fix.** `bounded.EvictingQuota` also lets an owner hold half as much as the largest one, and evicts that one's newest
reservations if too little is free. Owners are nested: local or remote, then peer, then client, then shard and size class. It
replaces `Quota` in the table of transfers, the router and server of reads, the early shard messages and the root's operation pool.
The leader's queue and the credit buffer [guarantee each owner a minimum](bug-ledger-2-members-take-shares-of-the-leader.md).

**Cost.** In a full table, the requester with the most loses accepted requests, which end as `busy`. An equal share shrinks
with the number of peers that hold one: by the rule, about 64 such peers leave another too little for a routed bulk read.

**Tests.** `TestPeersThatFillInTurnBlockNoPayment`, `TestPeersThatFillInTurnBlockNoRead`,
`TestPeersThatFillInTurnDisplaceNoEarlyMessage` and `TestPeersThatFillInTurnDisplaceNoOperation` fail without the second rule.
`TestEvictingQuotaIsBoundedAndServesSmallOwners` checks the type. The tester's `run.sh` and `run-reads.sh` now have 0 of 8 failures.
