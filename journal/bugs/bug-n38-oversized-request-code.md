# N38: an oversized request got the code for busy

**Found by** an independent tester (a model) of the API's limits.

**Symptom.** Without `Content-Length`, an oversized request or stream message got `resource_exhausted`, which clients retry.

**Cause.** Only the header was checked before Connect, which reports its own size limit with that code.

**Fix.** A validator reads a unary body before Connect does, as a gateway already did, and converts the code for a stream
message. It costs one more copy of each request.

**Tests.** `TestOversizedRequestWithoutContentLengthIsInvalid`, `TestBadStreamMessageEndsTheStream`.

## The validator's parts

| Symptom | Fix | Test |
|---|---|---|
| SIGTERM before registration exited with 1 | A start that fails after the signal is a normal stop | `TestSIGTERMBeforeRegistrationExitsWithZero` |
| The log lacked the documented `required_epoch` | The warning about lost votes has it | `TestLossOfVotesLogsTheRequiredEpoch` |
