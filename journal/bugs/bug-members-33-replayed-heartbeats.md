# members-33: replayed heartbeats kept a bond locked

Found by an independent tester (a model) of membership. The fix of [operator-13](bug-operator-13-exits-lose-archive.md) caused it.

**Symptom.** A faulty sponsor stored the heartbeats that a validator sent during a 25 s halt of the root. After that validator had exited and stopped,
the sponsor submitted one in each epoch. The bond was due in epoch 22; in epoch 24, `unlock_epoch` was 31. The limit was 24 hours.

**Cause.** Each heartbeat extended the lock, so that peers kept accepting a validator during the handover of its archive. A heartbeat only had to be later than the last recorded one.
Even without a replay, the extension broke the promise of 13 epochs.

**Same mistake elsewhere.** The same replay kept a stopped validator seated 16 epochs after its stop. Without the replay it was released. That bug is older.

| Fix (format 3) | Effect |
|---|---|
| The extension is removed. | The bond returns as promised. |
| `IsConnectionRefused` is separate from `IsRevoked`. | Peers accept an unbanned former seat holder for 24 hours, so a slow copy loses no block. Its operations, and the wait for its answer in a head check, still end with the lock. |
| A heartbeat expires after a window of short epochs. | A replay delays a release by at most that window and an epoch. The sender signs at least its root's time, in case its clock is behind. |

**Result.** Four joiners replaced four founders with 87 MB each, on real processes with 2 s epochs (one run). Each lock ended after 13 epochs, and the handovers over 60 epochs later.
Every joiner then held all 615 blocks from before the joins.

**Cost.** An exited cheater keeps its connections for up to a day without a bond. Each such identity needed a seat, so the admission rate bounds their number.
A registry entry has 8 more bytes, and a full registry reuses such an id only after that day. A validator whose clock and root state are both over a window of short epochs behind has no valid heartbeat.

**Limit.** Heartbeats that were signed while the clock was ahead stay valid until that time has passed.

| Rejected | Reason |
|---|---|
| Remove the extension alone | A copy that outlasts the lock loses blocks again. |
| Count only heartbeats that were signed after the exit | The lock would still exceed the promise. |

**Tests.** `TestS13ReplayedHeartbeatsDoNotExtendABondLock` and `TestS15ReplayedHeartbeatsDoNotKeepAStoppedValidatorSeated` failed before. Both cases also failed before and passed afterwards on real processes.
The three tests of the extension were removed with it. `TestS13FullRegistryReusesTheEarliestExit` now also requires that an unexpired archive keeps its id.
