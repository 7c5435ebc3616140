# A `PENDING` transfer expired although its shard had resumed

Seen once by an independent tester (a model), and reproduced with whole validators on the simulated clock.

**Symptom.** After a stall of 20 s, new transfers committed within 0.8 s, but pending ones of departed clients took up to 7 s.

**Cause.** A member had refused the transfer. The routing node still waited for that member's result, for as long as the request was old, up to 8 s.
The suspected cause, a member's own wait of 8 s after an acknowledged forward, delayed nothing in 84 runs with pauses, partitions and crashes.

**Fix.** A routing node resends a refused transfer after four rounds, as a member already did. In the two cases that had taken 6.8 and 7 s, it now takes
under 1 s. After a pause of the other committee, the worst of four runs rose from 0.8 to 3.3 s; the cause was not examined.

**Cost.** While a committee refuses, each such transfer is sent once a second instead of ever more rarely, for at most 30 s.

**What remains.** If the member that holds a routed transfer crashes, or a refusal is lost, the resend can still take 8 s. A shorter timeout would
multiply a stalled committee's backlog. The transfer then commits late or expires unpaid.

**Test.** `TestPendingTransferIsResentSoonAfterLastingRefusals` fails without the fix.
