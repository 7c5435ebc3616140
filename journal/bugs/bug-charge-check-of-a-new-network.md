# TypeScript sent a transfer without its fees to a network that began at version 5

**Found by** the test "an order costs an account price only for a new payee" in `orders.test.js`, in 4 of 4 runs, before any release.

**Symptom.** `submitTransfer` took over 30 s and did not throw `ChargeError`.

**Cause.** The client skips that check after an upgrade, because the transfer may have executed at earlier prices. It took every version above 4 for an upgrade.

**Fix.** A checkpoint has `genesis_protocol_version`, and the client compares with that. A checkpoint of a genesis without a version is unchanged.
