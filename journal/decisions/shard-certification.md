# Shard certification

These choices were made by argument from the measured unit costs; the alternatives were not built.

## Proposal signatures

Every member authenticates every proposal before it relays it. A BLS check costs 1.3-1.9 ms (measured)
and sits on each hop of the relay tree. At 4 blocks a second that is a fifth of a validator with 0.03
cores. Proposal signatures are never aggregated, so they use the Ed25519 identity key, at about 40 us.

## No vote log

A log of votes prevents double signing after a crash, but not after a restored backup. Options:

| Rule after a restart | Safe with an old disk | Cost |
|---|---|---|
| Log each vote | no | none beyond the block's fsync |
| Abstain for the rest of the term | yes | up to 20 s of missing votes |
| Abstain up to the final head plus the pipeline depth | yes | 8 blocks |

The third was chosen. It needs the pipeline depth to be a validity rule against the block's own
`root_height`, not only a habit of honest leaders.

## Timeouts counted in root blocks

A local timer cannot tell a silent leader from a stalled root, and would end every term after each root
stall. A timer that resets on any progress lets a leader keep its term with one block every 1.9 s. A lag
that grows with root blocks and shrinks by a fixed amount for each useful shard block solves both.

## Early messages

A leader proposes as soon as it sees a root block, so its proposal often overtakes that root block. So do
transfers forwarded to a successor and credits pushed to it. One bounded queue holds any message whose
handler reports that it is early, and retries it after the next root block. Dropping them would cost a
retransmission: 0.5 s for a proposal and 2 s for a transfer.
