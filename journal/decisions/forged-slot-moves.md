# Forgeries during slot moves

No test had attacked a move in a whole network. Five behaviors of `internal/lab/adversary` now do, beside each seed's crashes, partitions
and disk faults. Two attackers hold up to 2 of a committee's 5 seats. Every run checks all invariants, and requires progress after healing.

**No forgery broke a promise, stopped a validator or prevented recovery.** These 200 runs had 15 validators in 3 shards (simulated):

| Behavior | Forged | Forgeries in 40 seeds | Completed, aborted moves |
|---|---|---|---|
| `forge-slot-fields` | A header's version, import report, export reports or loads; a body's changes, exports or import | 147 | 141, 6 |
| `forge-slot-map` | Consistent blocks for an early, omitted or redirected change, an early or ignored freeze, or an early seal | 124 | 126, 10 |
| `forge-slot-records` | An omitted, added or altered account, replay record or slot record; a false copy that the source's leader signs | 127 | 152, 14 |
| `forge-slot-witnesses` | A true proof of absence from another shard, or from the owner before it gained the slot | 135, of which 4 of the latter | 127, 6 |
| `forge-slot-headers` | False reports with no certificate, another's, or one implied by a false child, an unrelated header or another term | 44 proposed, 1,516 submitted | 122, 15 |

The committed test has 10 validators in 2 shards for seven seeds of eight. It runs 6 seeds for each behavior, and passed 16. For more:
`go test ./internal/lab/simulator -run Forgeries -forgery-seeds 40`.

## Planted bugs

| Removed check | First failing seed | Violation |
|---|---|---|
| The root compares the digests | 1 | An account too many |
| Members compare the slot changes with the root's | 3 | A wrong balance |
| Members compare the import and export reports | 1 | No recovery |
| A witness matches the owner's head | 3 | An account price for an existing payee |
| That head is not older than the owner's last gain | 2 | The same |
| A header without a certificate needs a child | 15, so not among the default seeds | A final block without votes |

The third was missed at first, in 15 seeds. The attacker also submitted each forged block early, under a false signer bitmap, and the block
then never became final. It now waits for a quorum.

## What a faulty leader can still do

It can abort a move, by a false seal or by an added record, which no later import deletes. A repair would gain nothing, because the
seal alone suffices. The cost is the move's timeout, of which accounts are frozen for at most 12 root blocks.

A wrong guess: that an imported false account would let the destination pay its address without the account price. `getBalance` ignores
the records of a slot that the shard does not own.
