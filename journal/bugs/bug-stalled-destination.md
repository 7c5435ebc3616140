# stalled-destination: a moved account cannot be read while its new owner is stalled (open)

**Symptom.** A committee stalls between the root block that gives it a slot and its own next block. Reads of those accounts wait until it resumes. Payments from them wait in any case.

**Cause.** The source's head lists the slot in `moved_slots`, and the destination's head still names the source as owner. Neither proves the balance, although the destination holds the sealed records.

## A design that was not built

Under version 5, the root could also list a head's *gained* slots in `moved_slots`, and a verifier could accept the imported record for those. That changes no encoding. The obstacle is the slot version of the gain:

- A read returns it as `Coverage.OwnedSince`, by which histories and orders decide which blocks the balance includes, and as the version that orders a session's owners.
- The destination's head gives only a lower bound, and the source's only an upper one, because several moves can end at once. The upper bound counts unsettled credits as included.
- The lower bound is right only if the destination sealed after the freeze, and no rule requires that of a faulty leader.

An exact version needs a field in `HeadStatus`, which is part of every proof. Clients of the current release would also take the new answer for an invalid proof, so a request would have to ask for it.
A wait is safer than a history that may count a payment twice or not at all.

**Test.** `TestS11MovedAccountIsReadableWhileItsNewOwnerIsStalled` is expected to fail.
