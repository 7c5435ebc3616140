# limits4-3: a gateway stored 1,260 bytes for each small payment

**Found by** an independent tester (a model), on real processes. The docs said about 270 bytes. An archive grew five times as fast as its sizing assumed.

**Cause.** A block held the proof of each payee, and a gateway must keep whole blocks to serve segments.

**Fix.** Under version 5, [the proof of an existing payee is no part of the block](../decisions/leaves-outside-blocks.md), except for the first one in each run of the accounts table.
The tester's script now measures 319 and 353 bytes in two runs, against 297 for payments that need no proof. The validators' files are 5-7% larger than without an account price, and were 2.6 times as large (measured).

**Not chosen.** Dropping repeated nodes in the store leaves about 800 bytes (computed). Dropping whole witnesses makes segments invalid.

**What remains.** A small payment to a new account in another shard stores its proof of absence, of 1-12 kB, and pays the account price. Under version 4 nothing changes.

**Test.** `TestS23BlockStoresNoProofOfAPayeeInARememberedRun`. `TestS23Version4RemembersNoRunAndAcceptsNoLeaf` shows the old behavior.
