# core11-2: a validator that had lagged spent its reserved heartbeat

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** In the last epoch of version 5's notice, 1 of 4 validators was paused for 29 s. It and another then returned to d197c9fd. Only the other withdrew its signal, so version 5 activated and the root halted (2 of 2 runs).
- **Cause.** A validator whose root state is a quarter of a short epoch old assumes that a heartbeat is due. That case ignored [the reservation](bug-operator5-1-withdrawn-signal-activates.md).
- **Fix.** The reservation applies to such a state too, until that is older than a quarter of `WindowEpochs` short epochs by the local clock: two by default. No rule of the chain changes.
- **Why it ends.** A validator that stays behind must not be released. Its state shows it less than halfway to a release, so at least four short epochs pass before one (computed). Two of them remain for its heartbeats.
  The end of the notice is no safe limit, because a repair can shorten the epochs without that validator's knowledge.
- **Cost.** At the end of that notice, a lagging validator starts its heartbeats up to two short epochs later.
- **What remains.** A validator that lags by more still spends its heartbeat.
- **Test.** The case "lagging validator" of `TestS26ValidatorReservesItsHeartbeatInTheLastEpochOfTheNoticeOfVersion5` fails without the fix. "Validator that stays behind" checks the end.
  The tester's script now cancels the upgrade, and its payment settles (one run).
