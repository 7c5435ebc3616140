# N15: a lasting wrong step of running validators' clocks halted the network

- **Found by** an independent tester (a model) of the environment. A design review (a model) showed that half of what remained had a fix.
- **Symptom.** If a root quorum's clocks stepped a day ahead for over a minute, block time followed, and no block came for a day after the correction.
- **Cause.** A validator followed any step that had lasted a minute.
- **Fix.** In a production network, a forward step of over a minute is followed only if a final block is within a minute of the new time, or proves that the old time was over a minute behind.
  The validator logs a step that it ignores. The earlier objection, that all machines sleep together, fits only development networks, which keep the old rule.
- **Not built.** Slewing towards the new time. A rate that repairs an hour soon also lets a wrong step of some hours put block time ahead.
- **Cost.** If a third of the root starts with slow clocks that are still later than the last block, or is paused without a record of the suspension, block time stays behind until those validators restart.
- **What remains.** A quorum that starts with a wrong time, also by a restart during the step, and development networks. `TestClockIgnoresAWrongStepOfTwoMinutes` still shows the latter.
- **Test.** `TestClockFollowsALargeForwardStepOnlyToAProvedTime`, on the filter alone. No real clock was changed.
