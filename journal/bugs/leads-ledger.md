# Leads in the ledger, the ingress, the queries and the API

Independent testers (models) read these from the code. Each reproduction but that of the frozen disk ran on the simulated clock.

| Lead | Result |
|---|---|
| N47 without fees: a lagging member forwards a transfer whose payer is created later | Reproduced without L3's exemption, and [covered by it](bug-n47-deferred-rejections.md#why-l3-needs-the-exemption) |
| A faulty member uses up an honest relay's share of the queue | [Reproduced and fixed](bug-ledger-2-members-take-shares-of-the-leader.md) |
| One client renews both pins | [Reproduced and fixed](bug-ledger-3-one-client-holds-pins.md), except against a routed audit |
| All clients share the limit of `SubmitMembership` | [Reproduced and fixed](bug-ledger-4-shared-membership-limit.md) |
| Anyone with a signed transfer can hold its entries | [Reproduced and fixed](bug-ledger-1-pending-transfer-evicted.md) |
| A false `Forward.Origin` makes a leader refuse for, or dial, another validator | [Reproduced and fixed](bug-ledger-2-members-take-shares-of-the-leader.md) |
| A routing node stays with the sender of a corrupt chunk | [Reproduced and fixed](bug-ledger-5-corrupt-chunk-holder.md) |
| A peer holds all state leases | Fixed for direct clients. Against routed ones, a faulty peer can invent three clients, like [a client of three nodes](bug-ledger-3-one-client-holds-pins.md) |
| A frozen disk is reported as a stalled root | With a hung `fsync`, `/ready` fails with "stalled or unreachable", and says to check this validator's network and disk if others have later blocks. The query loop cannot tell these causes apart |
| The peer messages of `service/query` | No fault with extreme fields (`TestRequestsWithExtremeFieldsLeaveNoEntry`) or false results (`TestOneMemberWithAnyFalseResultFailsNoRoutedRead`). Not tried: whether a peer's chunk requests, which have no rate limit, delay a member's votes on a slow uplink |
| A `PENDING` transfer expired 7.6 s after its shard had resumed | [Reproduced and fixed](bug-ledger-8-refused-transfer-resent-late.md) |
| With 100 flooding payers, another payer is `busy` | [Reproduced and fixed](bug-ledger-9-verified-flood-fills-the-queue.md) |
| A refused transfer counts against a leader's trust without the check of the root height | [Reproduced and fixed](bug-ledger-10-honest-refusals-cost-trust.md) |
