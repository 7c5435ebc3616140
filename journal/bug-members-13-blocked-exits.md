# members-13: slow members and a silent fifth blocked every exit (partly open)

**Suspected by** an independent tester (a model) of membership, and reproduced on the root state machine.

**Symptom.** Of 20 validators, 3 were too slow to vote and 4 withheld their votes. All sent heartbeats, so none was released. An exit waited with
"7 of 19 validators would be offline", and nothing would have ended that wait.

**Cause.** Since members-11, whoever missed the latest sample counted as stopped, even with a heartbeat.

**Fix.** A missed sample shows no failure of a validator that was online and missed samples in the epoch before too. Its heartbeat of the last epoch counts instead.
The fifth can still seem offline, but it is less than a third.

**Rejected.** Counting every heartbeat. A restart causes one, so failures after a rolling upgrade would not stop an exit.

**Cost.** The failure of a slow validator can show one epoch later. A slow one may also lag in the root, so an exit can leave the root at its pace.

**Tests.** `TestS13SlowMembersAndAFifthThatWithholdsVotesBlockNoExit` failed before. `TestS13HeartbeatAfterARestartHidesNoLaterFailure` covers the restart.

**Open.** A reachable fifth with a heartbeat in every third epoch is neither released nor counted as reachable. With 40% outbound-only seats, the exit of a reachable
validator then waits for joiners. Counting silent seats as reachable would end that, but it is the mistake of members-4, and the network is known to work only while half of
the running validators accept connections (L8). `TestS13SilentFifthBlocksNoExitAmongOutboundOnlyValidators` is expected to fail.
