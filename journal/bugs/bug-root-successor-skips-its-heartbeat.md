# An honest root leader lost its run for a missing heartbeat

**Found by** reading the pacemaker, after a [run without faults](../experiments/time-breakdown.md) had shown such a loss. That run's logs do not show whether this was its cause.

**Cause.** The next two leaders owe a heartbeat from the last view but one of a run, and sent it on entering exactly that view. A member that is briefly behind takes two certificates in one step,
and never enters it. In a large root a successor sends most members nothing else, so they ended its run at once.

**Fix.** A member exchanges heartbeats when it reaches or passes that view. It costs no further message.

**Test.** `TestL4SuccessorThatSkipsAViewKeepsItsRun` fails without the fix.
