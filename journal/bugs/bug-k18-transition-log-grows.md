# K18: the transition log has no bound (open)

- **Found:** known from the journal.
- **Cause.** Clients and empty validators verify every root committee from the genesis, so each validator keeps all transitions.
- **Why it is open.** A start from the genesis needs one certificate for each committee, so any fix that keeps it is a constant factor.
  Only the third option was built.

  | Option | Result |
  |---|---|
  | Prune, and start from checkpoints | Bounded, but old payment proofs, clients with only the genesis, and validators with an empty disk stop working. |
  | Each validator keeps a sample of the epochs | A constant factor, and one honest peer no longer suffices. |
  | Store each joined validator's key once | A day of 600 root members that are not founders took 2,803,851 bytes, and now 184,038. About 117,000 of those are the 1,200 keys, which are not repeated. Still linear. |
  | A recursive proof of the committee chain | Bounded, but a new proof system in both clients. |

  The growth fell from 1 GB a year to about 25 MB (computed), beside an archive of 32 GiB.
- **Cost.** A start decodes every record, and memory holds the key of each joiner that has been a root member.
- **Tests.** `TestTransitionLogStoresAJoinersKeyOnce` failed before. `TestUnboundedGrowthTransitionLogLevelsOff` is expected to fail.
