# N43: a restored or outdated validator refused the peers that had joined

**Found by** independent testers (models), of the operator's tools and of membership.

**Symptom.** After all founders lost their disks, the network stayed halted although two joined validators had the chain
(`restored-founders-ignore-joiners.sh`). A founder that was offline while the others left never caught up (`old-data-after-founders-left.py`).

**Cause.** The transport's directory and the follower's candidates came only from the local root state. Only a joiner's first start used `bootstrap_urls`.

**Fix.** After each 3 s without a root block, `node/discovery.go` asks the next bootstrap node for its epoch, and verifies the state of a later one
as a light client. That state updates the directory and gives the follower its candidates. It also proves that the local head is old, so a member
that has lost its votes does not resume that head. A lookup before the start was not built: a whole network that restarts would wait for itself.

Each lookup uses one URL and has a timeout, so a node that is dead or claims a false epoch cannot hold it.

**Cost.** One status request for each validator and 3 s of a root stall, and one state download for each later epoch found.
If no genesis validator is left, the operator must name a live one in `bootstrap_urls`.

**Tests.** `TestRestoredFounderSyncsFromAValidatorThatJoined`, `TestLookupEndsIfANodeClaimsAFalseEpoch` and `TestValidatorReleasedInGenesisStartsWithoutALookup`. Both scripts pass.
