# operator4-2: a collector checked head votes against replaced keys

- **Found by** an independent tester (a model) of the operator's tools, on real processes.
- **Symptom.** Three restored validators copied the whole chain from a survivor with new keys, and then waited for its head vote for good.
- **Cause.** A batch of the head poll kept the voting keys of the head at which it had opened, unless the registry's size changed. It had opened at the genesis.
- **Fix.** The collector and the requester compare their keys with the head's, and count again after any change. The collector then also forgets which voters were invalid.
- **The same mistake elsewhere.** For up to a second after a replacement, the transport delivered messages of the old key under the validator's ID. One such vote would have spoiled the
  rebuilt batch. A message is now dropped unless its connection's key is the registered one when it is handled.
- **Cost.** One comparison of the registry's keys in each round of a poll, and one of an identity for each peer message.
- **Tests.** `TestS6CollectorCountsTheVoteOfAReplacedKey`, `TestQueuedMessageOfAReplacedKeyIsDropped`.
