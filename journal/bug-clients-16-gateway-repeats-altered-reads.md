# clients-16: one validator that altered epoch transitions blocked every command through a gateway

**Found by** an independent tester (a model) of clients' records.

**Symptom.** A gateway's first `--url` altered transitions, state chunks or epoch states. `pay`, `balance`, `audit` and `assignment` detected that, and retried until their timeouts.

**Cause.** Only the caller verifies those answers, so the gateway kept the node. `GetFinalBlocks` had the same fault.

**Fix.** As in [clients-12](bug-clients-12-gateway-stays-on-first-url.md), a repeated request from one address gets another node. Honest answers are requested again too,
so that node must first answer a probe. If it lacks a chunk, the entry node answers.

**Rejected.** Changing the entry node after a repeated chunk: by the code, each timeout on a slow link would lose the pinned states of all shards.
Serving transitions from the gateway's light client: it keeps only recent ones.

**Cost.** One more round trip for every second repeated read, or an answer timeout if the other node hangs. Each new request still goes to the faulty node first.

**Tests.** `TestRepeatedReadThatOnlyTheCallerVerifiesGetsAnotherValidator` fails without the fix. The tester's script passed with it.
`TestStateChunksComeFromOneValidatorUntilItIsPaused` repeated one request, and so required the bug. It now requests consecutive chunks, as a download does.
