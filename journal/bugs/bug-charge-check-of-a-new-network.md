# TypeScript sent a transfer without its fees to a network that began at version 5

**Found by** the test "an order costs an account price only for a new payee" in `orders.test.js`, in 4 of 4 runs, before any release.

**Symptom.** `submitTransfer` took over 30 s and did not throw `ChargeError`.

**Cause.** The client skips that check after an upgrade, because the transfer may have executed at earlier prices. It took every version above 4 for an upgrade.

**Fix.** Version 5 changes no price, so the client checks up to that version.

**A first fix caused upgrade8-1.** It added the genesis' version to the checkpoint. An independent tester (a model) found that the CLI of d197c9fd then refused every checkpoint of a new network,
because it rejects unknown fields. `TestCheckpointHasOnlyFieldsThatFormat4Accepts` fails with that field.
