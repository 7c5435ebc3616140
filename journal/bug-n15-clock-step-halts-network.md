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

**Cost.** A validator whose clock was wrong at its start follows the correction a minute later.

**Tests.** `TestClockFollowsOnlyALastingStep` and `TestImportRefusesAFutureTimeUnlessItIsReplaced`.
