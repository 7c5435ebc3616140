# `ledger history --genesis` took stale copies for the end of the network

An independent tester (a model) of the move read this in the code. The command reproduced it on a cluster of b671b9f.

**Symptom.** Copies that lacked the last root blocks gave a shorter history, with exit code 0.

**Cause.** The old network's files cannot show that it continued elsewhere. Only the genesis that continues it has its last root height.

**Fix.** Validator data directories need `--new-genesis`, and get the checks and the archive of `--dir`.

**Same mistake elsewhere.** After an export from backups, other files can hold payments that the move has lost. Later validator data is now refused, and a gateway's
later events are omitted.

**Limit.** `--genesis` with only a gateway's `--data` prints that store, as released, and says that the last transfers may be missing.

**Tests.** `TestHistoryFailsUnlessItsCopiesEndWhereTheNewGenesisContinues` and `TestHistoryOmitsTheEventsOfAGatewayThatTheMoveHasLost` fail without their fixes.
