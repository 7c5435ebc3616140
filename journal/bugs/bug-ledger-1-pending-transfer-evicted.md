# A full node, or a slot move, dropped a transfer that was answered `PENDING`

Suspected by a model that read the fix of N49, and reproduced on the simulated clock.

## Symptom

A client left after `PENDING`, and its transfer expired although the network worked.

## Cause

N32 made a node resend after the leader's refusals, but three other paths still ended the entry with a `busy` that nobody read:

- The table evicted the newest requests of its largest client.
- A slot move started a new request, which had forgotten the answer, and which a member could refuse for its leader.
- The limit of 256 entries for one key ended the newest one. So 256 addresses with a copy of a signed transfer also kept its payer out.
  At a member, which saw only the routing node, one address was enough: its copies waited for a token that never came.

## Fix

A node says `PENDING` to its client only after it has reserved the request's weight in a second quota, which evicts nothing. That
*guarantee* outlasts an eviction, and passes to the requests that follow a slot move. If that quota is full, the client gets
no `PENDING`, and waits for the outcome as usual. The limit for one key keeps each client's newest accepted entry, and among
equal clients ends the earliest. A member tells the clients of a routing node apart.

## Cost

A node under eviction can hold twice its 262,144 payments. An accepted transfer that follows a slot move is routed, even if this
node serves the new owner. If 256 clients of one node each have the same transfer pending, a further one gets `busy` while it is forwarded.

## Tests

`TestPendingTransferSurvivesEviction`, `TestPendingTransferSurvivesASlotMoveAndRefusals`, `TestCopiesOfOtherClientsDropNoPendingTransfer`,
`TestCopiesOfOneClientDoNotBlockThePayer`.
