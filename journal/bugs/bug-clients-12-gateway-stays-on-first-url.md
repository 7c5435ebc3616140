# clients-12: a gateway stayed on a first `--url` that answered `busy` or nothing

**Found by** an independent tester (a model) of the gateway and clients.

**Symptom.** No payment through the gateway settled, although its second URL was healthy.

**Cause.** The gateway left a node only after an error or a false proof. A refusal is neither, and a caller timed out before the gateway did.
A direct client sends its resend to another node, but a gateway's caller cannot.

**Fix.** The gateway remembers the node of at least its last 64,512 relayed transfers, and gives a resend to another healthy one, also while the first call is open.
Other calls avoid the last node that gave a transfer no outcome. Reads had the same mistake: one that its caller abandons after half an answer timeout now changes the entry node.

**Failed attempt.** Avoiding only the last node without an outcome fixed `busy`, but no payment settled beside a silent node, because its call had not ended.

**Cost and limits.** About 12 MiB (computed). Repeated calls alternate between healthy nodes. A stream keeps its validator, so its caller must close it and open another.
That one gets another validator unless other calls have changed the avoided one in between.

**Tests.** `TestPayerSettlesDespiteAFaultyFirstURLOfItsGateway` and `TestResentTransferAvoidsTheValidatorThatGaveItNoOutcome` fail without the fix.
On real processes, `pay` and a JSON caller did not settle beside a node that was busy, silent for transfers, or silent for all relayed calls. With the fix they did, and beside a forging one (one run each).

**Two faulty URLs.** Another independent tester (a model) found that every second resend returned to the first URL, so 8 of 54 transfers did not settle in 6 sends.
Resends now follow the order of the URLs. `TestResendsReachEveryEntryNodeInTurn` failed before.
