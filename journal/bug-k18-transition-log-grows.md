# K18: the transition log has no bound (open)

- **Found:** known from the journal.
- **Cause.** Clients and empty validators verify every root committee from the genesis, so each validator keeps all transitions.
- **Why it is open.** A start from the genesis needs one certificate for each committee, so any fix that keeps it is a constant factor.
  These options were judged on paper, and none was built.

  | Option | Result |
  |---|---|
  | Prune, and start from checkpoints | Bounded, but old payment proofs, clients with only the genesis, and validators with an empty disk stop working. |
  | Each validator keeps a sample of the epochs | A constant factor, and one honest peer no longer suffices. |
  | Store each joined validator's key once | Up to 40 times smaller once the founders have left, and still linear. |
  | A recursive proof of the committee chain | Bounded, but a new proof system in both clients. |

  The growth is 1 GB a year, beside an archive of 32 GiB.
- **Test.** `TestUnboundedGrowthTransitionLogLevelsOff` is expected to fail.
