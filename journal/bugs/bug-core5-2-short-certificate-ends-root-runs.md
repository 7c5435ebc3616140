# core5-2: a shard leader's short certificate makes honest root leaders lose their runs

- **Found by** an independent tester (a model), with a faulty validator.
- **Symptom.** Monitors ended a run about once a second for omitted headers, and the faulty leader kept its term.
- **Cause.** A pool puts a leader's own unverified header in place of all copies, and verifies only what the block then holds. `Build` dropped the header for its signer count, so nothing failed and the backups' copies stayed hidden.
- **Fix.** A header takes that place only if it passes the checks that can tell it from a copy: the signer count and, by the same mistake, its list of claims.
- **Test.** The cases "signer count" and "claims" of `TestForgeriesOfAShardLeaderAreNotProposed`, which failed without the fix.
