# `replace-keys` retries a request that has executed

- **Found by** a model that was looking for flaky tests. A test helper with the same call hung for over 5 minutes, once in three runs. The command was not seen to hang on real processes.
- **Cause.** The command repeats its request in each epoch until a state shows it. If the request executes between that read and the repetition, every node refuses it. A refusal proves nothing, so the client retries until the command's timeout, and never reads the next state.
- **Fix.** A submission is abandoned once a later epoch has begun, which is checked every 5 s. That epoch's state decides. Joins, updates and exits use the same path.
- **Cost.** If nodes keep refusing a request that the verified state allows, the command's timeout error can lack their reason.
- **Test.** `TestRefusedRequestIsJudgedByALaterEpoch`. Without the fix it ends with the timeout.
