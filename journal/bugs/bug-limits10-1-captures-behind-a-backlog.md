# limits10-1: an overload releases holds whose captures wait in the Go client

- **Found by** an independent tester (a model), on real processes without any fault.
- **Symptom.** One client offered a committee 6,000 transfers/s, about twice its capacity, and captured 40 holds from 5 s before their expiry. In two runs, 18 and 8 were released without their captures (S30).
- **Cause.** [The ledger delays releases](bug-hold-released-in-an-overload.md) only while the leader reports a queue. The client's window keeps that queue short, and holds the backlog itself. A capture that had waited 2 s went behind that backlog.
- **Fix.** The captures of a shard have a flow of their own, so they wait behind no payment. The TypeScript client and the gateway's proxy have no backlog.
- **Measured** with the tester's script at 14,000/s, once on each of six other machines: 4, 15, 12, 11, 0 and 11 holds were released before, and none after. At 6,000/s, three of them released none before either.
- **Tried and dropped.** A window for captures that only refusals lower, so that a backlog of captures alone always shows at the leader. In the model of a committee, 2,000 captures/s against a capacity of 1,000 kept a queue of a round without that too.
- **Cost.** Captures that are refused for their payee's shard close the window of all captures from the payer's shard.
- **What remains.** Saturated members can delay a capture while their leader reports no queue. On a starved machine the script's slowest capture took 17.6 s, and no hold was lost.
- **Test.** `TestS30CapturesWaitBehindNoBacklogOfTheirClient`. Without the fix, a capture takes 56.6 s.
