# A hold was released while its capture was `busy`

**Found by** an independent tester (a model), by reading. It is reproduced on the ledger's state machine only.

**Symptom.** The payer's committee is overloaded from before a seller's last capture until 15 s after the expiry. The capture is refused or queued, the hold is released, and the seller loses its vouchers.

**Cause.** A block counted towards the release unless a destination was busy or a slot frozen. Its own leader's queue did not matter.

**Fix (version 5).** A block does not count if its header reports a transfer that has waited for a root interval. The report is the leader's word, because a full block is no evidence: its limit is the leader's own estimate.

| Rejected | Why |
|---|---|
| Use the reported rate of refusals | It includes members' unproven counts, so one faulty member could lock every expired hold for good. |
| Give captures priority | Anyone can sign a capture. They already queue by their signer, so a buyer's flood of its own account delays none. |

**Cost.** Expired holds stay locked while their shard has a queue, or until the term of a leader that claims one ends.

**What remains.** A leader that omits captures and reports no queue, until its members vote it out.

**Test.** `TestS30HoldOutlastsAnOverloadOfItsShard`, for both versions, with a hold that version 4 opened.

## Captures once a minute

The interval is no rule of the ledger. Each capture costs a fee from the hold's charge reserve, and a seller spreads a small reserve, as `docs/paid-requests.md` says. Free captures would be free load, so that stays.
