# K11: A weak validator is never ready under load (open)

Known from a scenario (`weak-validator-never-ready.py`). It finishes one download after another.

**Cause, as read.** After a download it must execute the blocks since that checkpoint. If it executes more slowly than the shard
produces, no choice of checkpoint reaches the head, and the sync is suspended and repeated.

**Status.** No fix was attempted, for lack of time. One would have to slow the shard to its slowest member, which a cheater could
exploit, or define readiness without the validator's own shard.

**Test.** `TestSlowValidatorReachesTheHeadUnderLoad`, expected to fail.
