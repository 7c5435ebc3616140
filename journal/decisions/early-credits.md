# Credits after finality, or from certified blocks

## Problem

A destination applies a credit only once the source block is final, so `settled` follows `committed` by about a second.
The destination's leader has the credits much earlier: they are pushed as soon as the source block is certified.

## Options

| Option | Who checks the source | Built |
|---|---|---|
| After finality | Members, against the root state | yes, the default |
| From a certified block; members verify its certificate | Members and the root | no: 3-9 ms per block for each member (extrapolated), and the root must check anyway |
| From a certified block that the header names | The root alone | yes, `--early-credits` (16417b3) |

## Safety of early credits

A header lists `early_sources`: shard, height and outbox root. Members verify a delivery against such a root as they would
against a final one. The root records the header only if it has already recorded, in an earlier block or earlier in the same
one, a header of that shard and height with that outbox root.

- **S9.** So each delivery of a final block is proved against a final header, only checked later. The proof still starts at
  the destination's own digest and cursor, which gives order and exactly-once application as before.
- **S4.** The credit exists only in a non-final state of the destination, which is never read or acknowledged. A transfer
  that spends it is in that block or a descendant, and shares its fate. So does a third shard's block that depends on those.
- **Supply.** At every root height, each cursor is at most its source's recorded count, so the audit's sum is unchanged.
- **No cycles.** A source must be recorded first, so blocks that name each other never become final.
- **S17.** A block with a slot move in its root state has no early sources. A source credits a slot's new owner only after the
  change, which follows a final block of that owner during the move. Each later block of the owner has either the move or the
  change in its root state, so none applies such a credit under the old slot table.

The leader verifies the source's certificate only to avoid a dependency that is unlikely to become final.

Every fourth simulator seed runs with early credits. Of 1,400 seeds, which all passed, 350 did. With the root's two checks
removed, 15 of 30 such seeds reported an S9 violation.

## Comparison

Measured on 4 x 25 with `retail` at 8,000/s, `--hardware mixed --network wan --round 300ms`, on six 8-core virtual machines. A
trial build switched the method on one running network, for six alternating runs of 20 s without an audit. Every transfer settled.

| Method | Commit p99, s | Settle p50, s | Settle p99, s |
|---|---|---|---|
| After finality | 1.73, 1.41, 1.41 | 1.75, 1.73, 1.79 | 2.63, 2.47, 2.48 |
| Early | 1.40, 1.41, 1.43 | 1.34, 1.41, 1.42 | 1.89, 2.09, 2.11 |

## Decision

Early credits save about 0.4 s at the median. At p99 they saved 0.4 s here, and 0.2 s in a
[later comparison](../experiments/speed-gains.md#protocol-options) without hardware limits.

They stay off. A certified block is dropped whenever its term is ended by force first. Every
shard that has applied its credits then stops until that is known, loses its non-final blocks and needs a new leader.
`TestS9CreditOfDroppedBlockIsNeverFinal` shows this; after finality, the destination keeps its term.

A cheating leader causes it at will and leaves no proof: it pushes the credits and withholds the header. Destinations could
submit the header themselves, but 10 members that vote twice can certify two blocks. With 40 leaders, of which a fifth
cheat, the whole network would stall almost continuously. That gives up the independence of streams that S9 promises.

The option has left the product, and [staged credits](staged-credits.md) replace it. [`early-credits.patch`](../experiments/early-credits.patch) restores it on
commit 44579ab; `v0.1.0` has it too.
