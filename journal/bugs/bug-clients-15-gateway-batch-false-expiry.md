# clients-15: a gateway's batch called a transfer expired that had settled before a move

**Found by** an independent tester (a model) of clients' records.

**Symptom.** A payer resent a settled transfer after a move. One lying validator answered with a true proof that the new state lacks it, and the gateway reported `expired`.

**Cause.** Batches and streams validated a transfer only after a claim of `invalid`. A proof of absence says nothing about one of another network.

**Fix.** The gateway answers `invalid` itself, and does not relay the transfer. Its unary calls, the validators and both clients already checked first.

**Tests.** `TestGatewayAsksNoValidatorAboutATransferOfAnotherNetwork` and the tester's script failed before, and pass. The transfers of the other stream tests now have the network's id.
