# N22 and N21: a gateway's forwarded calls

Found by an independent tester (a model), testing client histories and the environment. A ready gateway returned a zero balance for a payment that it had reported. Its forwarded calls lacked the upstream's password.

**Cause.** The proxy passed on any node's answer unread.

**Fix.** It verifies balances and heads against its lowest root height, tries other nodes and avoids one that lags. `history` and `watch` also take the gateway's heads for `--cursor now`. Forwarded calls carry the password.

**Cost and limits.** One proof check for each read. The height starts at 0 after a restart.

**Tests.** `TestGatewayPassesOnNoBalanceFromBeforeItsOwnBlocks`, `TestForwardedCallHasThePasswordAndNoUpgrade`.
