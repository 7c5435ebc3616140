# K25: many addresses take all slots of one node (open)

**Found:** known from the journal.

**Symptom.** About 38 addresses occupy all bulk reads of a node, and 136 all its streams. Other clients get `busy` there.

**Cause.** `api.clientSlots` gives each client half of what is free, and then one slot of a fixed reserve. It never ends a call.

**State.** There was no time for an attempt. `bounded.EvictingQuota` would raise the numbers only to those of the slots, 64 and
256. Beyond that, a fix must end the oldest call for a new client, without making honest streams end each other in turn.

**Test.** `TestManyAddressesCannotTakeAllSlots` is expected to fail.
