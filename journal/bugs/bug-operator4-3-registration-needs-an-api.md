# operator4-3 and U9: a restored validator with new keys found its ID only through an API

- **Found by** an independent tester (a model) of the operator's tools, on real processes.
- **Symptom.** Four founders with replaced keys were restored from current backups. The survivor held every block and had no API, so they waited for their registration for good.
  A reverted quorum met the same wait once its operators had restored the new keys (U9).
- **Cause.** A key that is not in the genesis was looked up only as a light client, and the result was stored in `data/`, which backups omit.
- **Fix.** The waiting process also follows the root chain from the genesis through peers, in memory, with the ordinary sync messages. It asks the peers that dial it, whatever their keys.
  Unless an API shows a running chain, it also dials one registered address a second.
- **Rejected.** A copy of the registry entry beside the key file. Existing backups lack it, it can be stale, and it would be a second source of truth.
- **Cost.** The process verifies the transitions twice, once for the lookup and once for its store.
- **Tests.** `TestRegistryLookupVerifiesEachOpeningFromOnePeer` (simulated), `TestS6QuorumRevertedToRetiredKeysResumesTheChainOfAHolder` (real processes).
