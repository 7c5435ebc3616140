# record4-1: a shard that stalls during a slot move cannot be read

Found by an independent tester (a model). After a stall had aborted a move, every client that had used another shard got `behind` for all accounts of the stalled one.

**Cause.** A balance proof had to have the slot version of every token. Each ended move raises the version, and a stalled shard cannot apply it.

**Why the rule existed.** A token may name the next owner of the account, and then requires nothing of the former one. Since N24, the root height of any token binds every shard. A balance is of the head of the owner at its root height (`moved_slots`), so the former owner proves nothing from the height of the token on, and a later owner has all earlier credits.

**Fix.** A balance read drops the slot version of each token that names a root height, in the Go client (so also in gateways and feeds), at the entry validator, and in TypeScript. A token without a root height keeps it. So does a submission, whose shard must be running anyway. A new client sends no version, and so also reads through older validators.

**Not fixed.** If the destination stalls between the change of owner and its next block, neither shard can prove the moved accounts. That needs a new field in `HeadStatus`. `TestS11MovedAccountIsReadableWhileItsNewOwnerIsStalled` is expected to fail.

**Tests.** `TestS11ShardThatStallsDuringAMoveStaysReadable`. The TypeScript test of `Session` required the old rule, and now requires the new one.
