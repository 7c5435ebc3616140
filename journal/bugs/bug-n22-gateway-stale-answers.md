# N22 and N21: a gateway's forwarded calls

Found by an independent tester (a model), testing client histories and the environment. A ready gateway returned a zero balance for a payment that it had reported. Its forwarded calls lacked the upstream's password.

**Cause.** The proxy passed on any node's answer unread.

**Fix.** It verifies balances and heads against its lowest root height, tries other nodes and avoids one that lags. `history` and `watch` also take the gateway's heads for `--cursor now`. Forwarded calls carry the password.

Two gaps remained. The height started at 0 after a restart: the gateway now syncs each new height before it answers, and restores it together with the heights of its
newest blocks. It also checked only a balance's amount: it now checks the `after` tokens, and derives every plain field from the proof.

**Cost and limits.** One proof check for each read, and at most one `fsync` for each root block. An empty `--data` starts at 0. While all of its nodes are
frozen, a gateway returns its newest proof, whose age [the clients judge](bug-n31-frozen-epoch.md).

**Tests.** Each fails when its part of the fix is removed: `TestGatewayPassesOnNoBalanceFromBeforeItsOwnBlocks`, `TestRestartedGatewayPassesOnNoBalanceFromBeforeItsLastAnswer`,
`TestGatewayChecksTheTokensAndPlainFieldsOfABalance`, `TestForwardedCallHasThePasswordAndNoUpgrade`.
