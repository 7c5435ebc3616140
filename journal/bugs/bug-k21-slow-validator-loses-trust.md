# K21: a very slow validator lost its trust and its seat

In format 4, [only a proof lowers trust](../decisions/trust-from-proofs.md). This entry describes format 3.

Known from the journal of b671b9f. Partly fixed.

**Symptom.** With 0.002 cores and 5 s epochs, a validator that was online fell to trust 0 and was released (`slow-validator-loses-trust`).

**Cause.** Its heartbeats were sent from the root loop, so their timer waited behind the root blocks that it could not keep up with.

**Fix.** An event loop that does nothing else sends them. In the simulator, which shares the CPU fairly among loops, the same validator now keeps 10,000 in all 17 epochs.

| CPU limit of a real process | Lowest trust before | After |
|---|---|---|
| 0.01 cores | 9,741 | 10,000 |
| 0.005 | 2,580 | 8,356 |
| 0.002 | 0, released | 0, released |

One run each, on a busy machine. The `weak` class has 0.03 cores.

**What remains.** At 0.002 cores an epoch of 5 s has 10 ms of CPU time, which one garbage collection uses. The limiter lets the process run at full speed
and then suspends all of it, for 27 to 54 s in these runs. Peers cannot tell that from a stopped process, which must lose its seat.

**Failed attempts.** Checking the limiter's clock more often, and charging it after every 5 ms of work, kept the seat but not the trust (2,631). Charging it after every
message kept neither. Both changed the instrument rather than the validator, and were dropped.

With the same 0.002 cores enforced from outside, by `SIGSTOP` after each millisecond, the validator kept its seat, and its lowest trust was 6,119. So the limiter's long suspensions
probably cost the seat, but not all of the trust. Sending heartbeats even while the root loop seems hung changed neither result: 6,315 with signals, and 0 with the limiter. One run each.

**What peers see.** In three runs of the script's case, the validator's longest time without a byte on any socket was 17, 27 and 29 s. A stopped validator beside it was below 8,000 after 13 s.
So no rule that scores a stopped validator as now can keep this one above 8,000. The loss of the seat has other causes too:

- Its root loop waits over 20 s for its turn, so it counts as hung and sends no heartbeat.
- Its pauses exceed the 5 s after which an unanswered ping closes a connection, or a queued message is dropped.
- Without root blocks it looks the registry up in each epoch, with a new client that starts from the genesis.

| Trial build | Lowest trust in two runs | Seat |
|---|---|---|
| No registry lookups | 0, 0 | Lost |
| Also no check for a hung loop, and 60 s for pings and queued messages | 5,714 and 7,301 | Kept |

Neither passes the script. The second would also undo the fixes of members-3 and N43 and hide a hung peer for a minute, so both were dropped.

**Longer epochs do not help.** With the same limit and 30 s epochs, trust fell in every epoch from the third, to 0, and the seat was lost (one run).

**Cost.** A validator whose root loop hangs [is released](bug-members-3-hung-disk-keeps-seat.md) four epochs later than a stopped one.

**Tests.** `TestS15ValidatorThatCannotFollowTheRootKeepsItsTrust` fails without the fix. `TestS15ValidatorWithoutCPUTimeForSeveralEpochsKeepsItsTrust` is expected to fail.
