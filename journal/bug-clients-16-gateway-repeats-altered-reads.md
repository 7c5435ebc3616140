# clients-16: one validator that altered epoch transitions blocked every command through a gateway

**Found by** an independent tester (a model) of clients' records.

**Symptom.** A gateway's first `--url` altered transitions, state chunks or epoch states. `pay`, `balance`, `audit` and `assignment` detected that, and retried until their timeouts.

**Cause.** Only the caller verifies those answers, so the gateway kept the node. `GetFinalBlocks` had the same fault.

**Open.** Sending a repeated request from one address to another node passed the tester's script, and was undone. Honest answers are requested again too, so
another independent tester (a model) found two new bugs behind an honest first URL:

| Id | Symptom |
|---|---|
| payer-14 | A repeated `audit` or `assignment` never finished if the second URL withheld its answer. With only each call's first node recorded, `assignment` still took up to 36 s. |
| payer-15 | The second of two concurrent audits took 77 s instead of 1 s at a slow, honest second URL. |

**Not built.** Verifying these answers at the gateway, which needs no guess about retries. Its light client keeps only recent transitions.

**Test.** `TestRetryAfterAlteredTransitionsGetsAnotherValidator` is expected to fail.
