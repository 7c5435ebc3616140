# K18: the transition log has no bound (open)

- **Found:** known from the journal.
- **Cause.** Clients and empty validators verify every root committee from the genesis, so each validator keeps all transitions.
- **Why it is open.** Pruning would break those starts. A fix needs a shorter proof of the committee chain, and was not attempted.
- **Test.** `TestUnboundedGrowthTransitionLogLevelsOff` is expected to fail.
