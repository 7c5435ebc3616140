# N49: one client made a node refuse other clients

**Found by** an independent tester (a model) of the API's limits.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Unsigned `AwaitStatus` calls made all payments `busy` | Each shard and size class of a client took half of the free table, and a watch outlived its call | `bounded.EvictingQuota` by client; a watch ends with its call | `TestClientsThatFillInTurnBlockNoPayment`, `TestWatchEndsWhenItsClientLeaves` |
| About 15 waiting reads made all reads of a shard fail | The quota was by shard, and a read outlived its call | The same quota; a read ends with its call | `TestWaitingReadsOfOneClientBlockNoOtherClient`, `TestReadEndsWhenItsCallerLeaves` |
| Invalid signatures made other clients' payments `busy` | The node routed them unverified, so members limited the whole node | The node verifies before it routes | `TestInvalidSignaturesOfOneClientBlockNoPayment` |
| Messages of 7 transfers got unlimited state proofs | Only larger requests were counted | Every state proof counts against its client | `TestSmallRequestsGetNoMoreStateProofs` |

Routed requests carry a keyed hash of the client's address, so that a member divides the routing node's share among its
clients. The member's copy of a routed watch or read still lasts until its timeout, within that client's share.

**Cost.** Two peer messages have a new field. A routed transfer has one more signature check, on one core of the node that
receives it, and waits up to 20 ms for its batch. The effect on throughput was not measured. A member gives all clients of one
peer 1,000 state proofs a second, so four clients together can use up their node's allowance at that member.
