# The last checks of format 3

All ran on one machine, once each unless a count is given. After eb96e66, only the simulator, tests and documents changed. 7c46a28 differs from it by an optional callback for the simulator.

| Check | Commit | Result |
|---|---|---|
| The testers' scripts for b671b9f, without that of N42 | 7c46a28 | 105 of 111 are right; the others are below |
| The script of N42 | 782a0af | Right |
| An independent history checker: 100 validators, 20 of them cheating, 40 faults | eb96e66 | No violation in 98,277 executed transfers. It reported the first 14 planted errors, and was then stopped. |
| Random restores under load | eb96e66 | No violation in 45 rounds; none in 174 at 3ff4461 and ddfc839 |
| Concurrent, killed and repeated `pay` commands | eb96e66 | No violation in 1,035 commands |
| Upgrades of both releases, killed under load | eb96e66 | No violation |
| A membership that turns over twice | 285108e | Passed |
| 10,000 new simulator seeds, from 9700000 | 84f0e26 | 9,999 passed. The other was [an error of the checker](../bugs/bug-lead-8-simulator-misses-suspended-commits.md). |

| Script that is not right | Reason |
|---|---|
| `slow-validator-loses-trust.py` | K21 is open. |
| `weak-validator-never-ready.py` | K11 is open. |
| `typescript-feed-falls-behind.py` | [N58](../bugs/bug-n58-record-lock.md) is partly open. |
| `lost-keys-new-genesis.sh` | The fix needs other operator steps. Its replacement passes. |
| `status-from-revoked-node.py`, `second-bond-from-revoked-nodes.py` | Their set-up no longer applies. Their [replacements](changed-tests.md#the-two-scripts-of-n31) pass. |

Not repeated on this code, for lack of time: the scripts' controls and further runs, and the large scenarios, which [last ran at 86e3a8e](attack-and-handover-scenarios.md#alone-on-the-machine).
