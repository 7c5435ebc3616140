# U26: a buyer failed after its clock went back or a fee rose, and ignored its signal

**Found by** independent testers (models): the fee in two runs, and the others by reading.

**Symptom.** A buyer whose clock was behind its predecessor's got `stale_voucher` until the clock caught up. An open that an upgrade overtook failed its request. A TypeScript call outlived its signal while it opened a hold or waited for a signer.

**Cause.** Sequences started at the clock, and the seller refused a stale probe without its state. An open was signed once. The signal reached only `fetch`.

**Fix.** A probe gets the hold's state whatever its sequence, and the buyer continues after its own last signature. An open that has expired below the current fee is signed again. Each wait of the TypeScript buyer, and the seller's wait for its signer, ends with its signal.

**Tests.** `TestAgentWhoseClockWentBackContinuesItsHold`, `TestWalletRepeatsAnOpenThatAnUpgradeHasOvertaken`, and three tests of buyers in `paidserver.test.js`.
