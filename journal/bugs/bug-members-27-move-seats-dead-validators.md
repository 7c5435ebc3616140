# members-27: a move seated dead validators for their peer addresses

Found by an independent tester (a model) of membership, on real processes.

**Symptom.** After two releases, 3 of 4 validators were outbound-only, and the network paid. A move seated both dead validators, so the new root never started. `--remove-validator` for them was refused.

**Cause.** Releases and bans can take a running network beyond half outbound-only, but every genesis had that limit.

**Fix.** A genesis with predecessors needs only one peer address for each committee. Below that, released validators still get seats; `--remove-validator` with fewer `--committees` undoes that.

**Cost.** As in the old network, a committee is more often dealt no reachable member, and stalls until it rotates. The import accepts a higher `--committees` that makes this likelier. [members-31](bug-members-31-move-stalls-committees.md) replaced this rule.

**Tests.** `TestSuccessorKeepsTheOutboundOnlyShareOfItsPredecessor` failed before. `TestReleasedValidatorGetsASeatWhereTheGenesisNeedsItsPeerAddress` now has two committees, because one no longer needs that seat.
The tester's script passes (one run).
