# N32: a transfer that was answered `PENDING` was dropped

**Found by** an independent tester (a model) that checked clients' histories.

**Symptom.** `Submit` returned `PENDING`, the network recovered from a pause, and the transfer still expired.

**Cause.** A member answers `PENDING` before the leader has seen the transfer. A later refusal by the leader ended the node's
entry with `busy`, which tells the client to resend, but the call had returned. Any refusal after `PENDING` is enough, and so is
any unproven claim of the member that got a routed transfer. `Submit` also read only the first event of a report.

**Fix.** The API tells the stream when its caller leaves (`Stream.Detach`). From then on the node resends an accepted transfer
itself until its 30 s end: a member forwards it again after four rounds, and a routing node moves to another member. A caller
that still waits gets `busy` as before. `Submit` uses the last event of a report.

**Cost.** Under overload, the accepted transfers of departed callers keep their client's share of the table for up to 30 s.
A `busy` that is sent just before the node notices a broken connection still ends the entry.

**Tests.** `TestPendingTransferOfADepartedClientSurvivesRefusals`, `TestSubmitThatReturnedPendingIsForwardedAfterARefusal`.
