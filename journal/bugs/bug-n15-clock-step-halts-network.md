# N15: a short clock step halted the network

Found by an independent tester (a model) of the environment.

**Symptom.** The clocks of a root quorum were two days ahead for 3 s. Block time followed, and no later block got a vote for two days
(`clock-step-halts-network.py`). `migrate` copied that time into the new genesis.

**Cause.** Validators trusted each reading of the wall clock, and block time never decreases.

| Option | Result |
|---|---|
| Bound the advance of each block | Judged on paper. After a real outage of two days, block time must catch up within seconds, and a block cannot tell that case from a step. |
| Keep making blocks 1 ms apart while block time is ahead | Judged on paper. Epochs, terms and the rate limit run on block time, and transfers signed by a right clock have already expired. |
| Compare the wall clock with the monotonic one | Chosen. The monotonic clock does tell a step from an outage. |

**Fix.** A validator proposes and votes by `realtime.Clock`, which follows a step of over 1 s only after it has lasted a minute. Voters
use it too, so a cheating leader gains nothing from the step. Time in suspension counts at once. An import refuses a future time, and
`--genesis-time` replaces it. `/ready` names that step.

**What remains.** A wrong time that lasts over a minute on a quorum, or with which a quorum starts, cannot be told from a correction
by any validator. The network then waits for that time or for a move to a new genesis.
`TestClockIgnoresAWrongStepOfTwoMinutes` is expected to fail. One more option was judged on paper: follow a forward step only once the root
chain confirms it. But a host that sleeps stops its virtual machines' monotonic clocks too, and all of them then see a right step that no block
confirms. They would refuse every payment until a restart, which is a more common fault than the one prevented.

Also judged on paper: follow a step only after it has lasted as long as its size, so that a wrong one halts the network for no longer than it lasted. A machine that boots with an old clock, and the sleeping
virtual machines, would then be wrong for hours. Each needs an exception, and a wrong time at the start remains.

**Tried and rejected: continue from the wrong time.** In `bug-n15-follow-block-time.patch`, a validator's clock continues from a final block that is over a minute ahead.
Four real processes started two days ahead, and were restarted with the right time (one run each):

| Build | `pay` | `balance` at a node that has been frozen for 20 s |
|---|---|---|
| Without the patch | Fails | Refused |
| With the patch | Settles | **Answered** |
| With the patch, and no wrong time | Settles | Refused |

The ledger's time then stays wrong for good, so every old block looks recent to every client (`bug-n31-frozen-epoch.md`). That trades a halt, which names its
remedy, for stale answers.

`salvora genesis` accepted a future `--genesis-time`, for which the network would wait. Like `cluster up`, it now refuses one that is over a
minute ahead (`TestGenesisRefusesAFutureTime`).

**Cost.** A validator whose clock was wrong at its start follows the correction a minute later.

**Tests.** `TestClockFollowsOnlyALastingStep` and `TestImportRefusesAFutureTimeUnlessItIsReplaced`.

## The archive

Retention used the root time alone. It now uses the earliest of the root time, the wall clock, and an earlier reading of the
wall clock plus the monotonic time since. That reading is from the start of the process, or 25 to 50 hours old. So a step deletes
nothing, even if the root quorum and this machine share it. Only a restart while both the root time and the local clock are a day
ahead deletes history early. A clock that was behind at the start delays expiry by up to 50 hours; `max_archive_mib` still applies.

Test: `TestClockStepDeletesNoHistory`. `TestDiskUseIsBoundedByBytesAndByRootTime` now advances the local clock with the root time.
