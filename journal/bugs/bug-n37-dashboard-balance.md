# N37: the dashboard's balance went backwards

Found by an independent tester (a model), testing the dashboard. A balance went back, unmarked, while one member's download was limited. Several labels were wrong too.

| Cause | Fix |
|---|---|
| The gateway took balances from any node. | See [N22](bug-n22-gateway-stale-answers.md). |
| The page took a lower root height from a replaced gateway, and showed a frozen gateway's balance unmarked. | It keeps its own lowest root height, and marks the balance while the gateway lags. |
| A slow look-up overwrote a later one: 200, 100, 200. | One refresh of a look-up runs at a time. |
| Labels stated figures that were not known. | Stale capacity and a joiner's next move are `unknown`, a self-payment shows both amounts, invalid UTF-8 is escaped, and the reason for a trust score counts excused votes. |

**Cost.** A look-up makes one more call.

**Tests.** In `dashboard.test.js`, "marks a balance that is older than one that it has shown, or that a lagging gateway returns" and
"a slow look-up does not overwrite a later balance" failed without their fixes.
