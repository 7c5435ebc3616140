# K25: many addresses take all slots of one node (partly open)

**Found:** known from the journal.

**Symptom.** About 38 addresses occupied all bulk reads of a node, and 136 all its streams. Other clients got `busy` there.

**Cause.** `api.clientSlots` gave each client half of what was free, and then one slot of a fixed reserve. It never ended a call,
so the first addresses kept 32, 16 and 8 slots while later ones had none.

**Fix.** A client without a slot evicts the newest call of the client with the most, and starts when that call has ended. No client
loses its only call, so honest streams do not end each other in turn.

**Cost.** On a node whose slots are all taken, a client with several calls loses one as if its connection had failed.

**Networks.** One IPv6 site has 65,536 client prefixes, so addresses were nearly free. The slots now use the common `bounded.Quota`, whose owners are
paths: provider, site and client. A first call from a small network evicts one from a network that holds twice as many, even a client's only one.

**Equal clients.** 96 addresses with one call each still took all bulk reads, and 384 all streams. A first call now waits in line, and evicts the oldest call once that is 4 s old.
A released slot goes to the first waiter, so renewing calls gains nothing. The line holds three times the limit for up to 9 s. Beyond three times as many addresses as slots, a client
gets `busy` at times, and n addresses still get n shares. Under such load honest streams end each other every 4 s, until their clients have moved to other nodes. Each half of the rule fails alone:

| Option | Why not |
|---|---|
| End the oldest call for a new client | The same addresses then end every honest call within milliseconds |
| The same, after a minimum age | An honest client wins a freed slot once in n attempts, and honest streams end each other |
| Admit every first call | 4,096 connections with a bulk response of 1 MiB each hold 4 GiB |
| Queue the callers | A stream never ends, and a slow bulk read takes 40 s. Another node answers sooner |

**Tests.** `TestFewerAddressesThanSlotsCannotTakeAllSlots`, `TestAddressesOfOneNetworkCannotTakeTheSlotsOfAnother`. `TestManyAddressesCannotTakeAllSlots`, `TestClientsThatRenewTheirCallsCannotOvertakeAWaiter`.
The pins remain open, and have [their own argument and test](bug-ledger-3-one-client-holds-pins.md).
