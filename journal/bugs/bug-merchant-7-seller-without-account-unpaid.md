# merchant-7: a seller of paid requests without an account was never paid

**Found by** an independent tester (a model), with the example of the manual at production prices. No release had it.

**Symptom.** The server served 300 requests of price 5 from 15 holds. Its balance rose by 0, every hold was voided, `captureAll` succeeded and nothing was logged.

**Cause.** A capture to an absent payee costs the account price of 1,000. The hold's reserve of 8 did not cover it, so it came out of the 100 that the hold owed.
The capturer paid what was left, which was nothing, and counted the whole total as captured.

Reading the code showed four more losses of that kind, in Go and TypeScript:

| Case | Loss |
|---|---|
| `CaptureAll` used the last fee of a reserve, and the hold went on buying. A buyer can set a reserve of one fee. | One fee for each later capture |
| An upgrade doubled the fee of a hold with a small reserve | Up to one fee |
| The hold expired first | All uncaptured prices. It was logged, but `CaptureAll` succeeded. |
| Another program voided the hold | The same, without a log line |

**Options.**

| Option | Verdict |
|---|---|
| The 402 demands a reserve that covers the account price | Rejected. The first buyers pay 1,000 for requests of 5, and any server could ask a wallet for that beyond `HoldAmount`. |
| Keep holds open until one owes the account price | Rejected. A buyer that stays below it pays nothing. |
| Refuse to start without an account | Rejected. A start must not wait for the ledger, and a price of at least the account price needs no account. |
| Refuse each request that cannot be collected | Chosen |

**Fix.** While the payee is absent, a price below the account price gets 503 with the remedy, before the buyer opens a hold. The proof of the account is stored
with the vouchers, so a restart during a stall still serves. A hold buys requests only while its reserve covers the last capture, by the higher of the current and
the scheduled fee. Otherwise the server closes it at the current fee. That decision is durable before the capture, because a restart could not derive it.
Any remaining loss is logged, and fails the next `CaptureAll`.

**Left.** A server that is down for the whole notice of an upgrade, or whose request stays open that long, loses up to one fee of such a hold. It reports that.
A split capture to an absent payee needed no change: it fails with the required charge.

**Tests.** `client/x402/collection_test.go` and two in `holds.test.js`. All failed before. The tester's script now serves 0 requests, and its control earns 1,500.
