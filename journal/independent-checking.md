# Checking the promises independently

A test that shares code with the ledger shares its bugs. A sum of balances misses funds in the wrong
account, an overdraft that a later credit hides, and a stale read.

| Option | Finding |
|---|---|
| Search for a linearization of the client history | Not built. The blocks already state the order, and the promises are weaker than linearizability: another client may read an older state. |
| Replay the acknowledged outcomes against two audits | `salvora bench` does this. It cannot judge a read, a rejection or a transfer with an unknown outcome. |
| Replay the final blocks on a separate model | Chosen. Each status and read is compared with the model at its own height. The cost is that blocks must be downloaded during the run, before they are pruned. |

Blocks list the credits that they apply, so each shard replays alone, and the two ends of each stream are
compared afterwards. No global order has to be reconstructed.

## What a history does not find

These bugs came from a model's review of the code. The workloads had not triggered them.

| Bug | Fix |
|---|---|
| After an id was pruned and used again, a node could prove `conflict` for either of two transfers that both paid. | A conflict counts only if the other outcome covers the transfer's whole validity. |
| A source leader's forged pushes suppressed every credit pull, and colluders could fill the buffer. The honest destination leader then applied no credits. | A pull follows each block, and its answer needs no quota. |
| 1,000 pulls in a second drew 994 answers from one member (simulated). | Two answers per block interval and peer |

The conflict fix has a cost. A second body whose `valid_until` is 60 s or more after the first's is now only
refused, so a client keeps resending it, and it can pay once the first outcome is pruned. Before, the client
stopped at `conflict`, but any node that held the bytes could still make them pay. A true answer was preferred.

Of 11 mutations of the root's deadlines and seed rule, 3 passed the tests of a root stall and of a missing seed:
two deadlines measured by wall time, and samples that stayed open. The tests now catch all 11.
