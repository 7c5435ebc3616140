# N59: membership requests that never took effect

Found by an independent tester (a model) of membership.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An address change was dropped during a pending exit (`address-change-during-pending-exit.py`) | Every request after an exit request was refused | A request that repeats the exit may change addresses, at the usual rate | `TestS13ExitWaitsForAReachableReplacement` |
| A released validator never returned (`released-without-sponsor.py`) | Its fixed group had no reachable sponsor | All reachable validators serve a group with under three sponsors | `TestGroupWithoutSponsorsUsesTheOthers` |
| Admission skipped three of four epochs (`admission-skips-epochs.py`) | Each joiner waited for the smallest cohort | Joiners enter the moving cohort, up to 1.5 times the mean size | `TestS13Admissions` |

**Cost.** Cohorts are less even: a reshuffle may move three eighths of the seats instead of a quarter. The others still hold a shard quorum.
