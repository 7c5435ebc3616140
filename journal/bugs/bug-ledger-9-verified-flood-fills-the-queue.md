# 100 flooding payers made another payer `busy`

Seen once by an independent tester (a model), and reproduced on a leader's queue alone. The tester's run was not repeated.

**Symptom.** With a block limit of 7,500 payments, up to 24 of 24 single transfers of another payer were refused as `overloaded`. With 512 or 625, none was.

**Cause.** The leader verifies a second block for payers that have little in the first, which holds for each of 100 payers. Two large blocks are
the queue's whole bound, and only unverified transfers can be refused. So the leader refused every new transfer, whatever its payer's share.

**Fix.** Verified transfers take at most three quarters of the bound, so the rest is always shared among the payers.

**Cost.** With a block limit above 3,072, the second verified block is smaller, down to 4,096 payments. Not measured.

**What remains.** A payer is unproven until its signature is checked, so it has one share at each member through which it sends. If those shares
outnumber the payments of one second, or of the unverified part, the committee is overloaded for every payer.

**Test.** `TestManyFloodingPayersOfAFastLeaderMakeNoOtherPayerBusy` fails without the fix.
