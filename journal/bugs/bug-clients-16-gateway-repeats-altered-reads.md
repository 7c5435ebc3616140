# clients-16: one validator that altered epoch transitions blocked every command through a gateway

**Found by** an independent tester (a model) of clients' records.

**Symptom.** A gateway's first `--url` altered transitions, state chunks or epoch states. `pay`, `balance`, `audit` and `assignment` detected that, and retried until their timeouts.

**Cause.** Only the caller verifies those answers, so the gateway kept the node. `GetFinalBlocks` had the same fault.

**First attempt.** Sending a repeated request from one address to another node passed the tester's script, and was undone. Honest answers are requested again too, so
another independent tester (a model) found two new bugs behind an honest first URL:

| Id | Symptom |
|---|---|
| payer-14 | A repeated `audit` or `assignment` never finished if the second URL withheld its answer. With only each call's first node recorded, `assignment` still took up to 36 s. |
| payer-15 | The second of two concurrent audits took 77 s instead of 1 s at a slow, honest second URL. |

**Fix.** The gateway verifies these answers, so it needs no guess about retries.

| Call | Check |
|---|---|
| Transitions, epoch states | Against the client's history of transitions, which keeps about 4 KiB for each retired epoch that a caller has asked for |
| Chunks | Against the last 256 headers that the gateway has returned for the shard. A download stays at the node that last served it. |
| Blocks | Each page must continue the same node's previous one, and agree with every known head. A forged page thus fails with the caller's last page, and the retry gets another node. |
| `pruned` | A second node is asked for a quarter of the answer timeout. |

Two drafts of the last rule failed behind a node that withholds chunks. An ordinary retry hung at that node, so the caller never got `pruned`. A wait of half the
timeout made the gateway leave the honest node when the caller gave up, and the download took 37 s instead of 4 s.

**Cost.** The gateway decodes each epoch state, chunk and block that it passes on. The testers' scripts were not run again.

**Tests.** `TestReadsThroughAGatewayOutlastAFaultyValidator`, `TestGatewayServesTheTransitionsThatItsClientHasDiscarded`.
