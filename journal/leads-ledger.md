# Leads in the ledger, the ingress, the queries and the API

Independent testers (models) read these from the code. Each reproduction ran on the simulated clock, and none on real processes.

| Lead | Result |
|---|---|
| N47 without fees: a lagging member forwards a transfer whose payer is created later | Reproduced without L3's exemption, and [covered by it](bug-n47-deferred-rejections.md#why-l3-needs-the-exemption) |
| A faulty member uses up an honest relay's share of the queue | [Reproduced and fixed](bug-ledger-2-members-take-shares-of-the-leader.md) |
| One client renews both pins | [Reproduced and fixed](bug-ledger-3-one-client-holds-pins.md), except against a routed audit |
| All clients share the limit of `SubmitMembership` | [Reproduced and fixed](bug-ledger-4-shared-membership-limit.md) |
| Anyone with a signed transfer can hold its entries | [Reproduced and fixed](bug-ledger-1-pending-transfer-evicted.md) |
| A false `Forward.Origin` makes a leader refuse for, or dial, another validator | [Reproduced and fixed](bug-ledger-2-members-take-shares-of-the-leader.md) |
| A routing node stays with the sender of a corrupt chunk | [Reproduced and partly fixed](bug-ledger-5-corrupt-chunk-holder.md) |
| A peer holds all state leases | Fixed for direct clients. Against routed ones, a faulty peer can invent three clients, like [a client of three nodes](bug-ledger-3-one-client-holds-pins.md) |
| A frozen disk is reported as a stalled root | Not tried. The query loop sees only that no root block arrives, so the message now also names the validator's network and disk |
| The peer messages of `service/query` | Not tried beyond the existing fuzz tests |
