# operator4-8b, -10, -12 and -13: four wrong answers to an operator

An independent tester (a model) found each on real processes.

| Bug | Symptom and cause | Fix | Test |
|---|---|---|---|
| operator4-10 | `validator exit` failed for a recorded exit if the keys changed in that epoch, because it looked for the old identity | It follows the entry's retired keys | `TestS28CommandsFollowAValidatorAcrossItsKeyReplacement` |
| operator4-8b | `validator status` named only one of the four limits that hold an exit back | `ExplainExitWait` has all four | The same, and `TestExitWaitNamesEachLimit` |
| operator4-12 | `validator init` printed the genesis bond after new rules | It reads the verified current rules. Offline it waits 3 s, and says that the price is that of the genesis. | `TestJoinCostFollowsTheCurrentRules` |
| operator4-13 | A joiner of a lost chain was told that it had exited, if another joiner had its ID | The message names a lost chain as a cause, and its data as the only record. A replacement that the entry proves gets its own message. | `TestOtherIdentityAtTheOwnIDNamesEachPossibleCause` |

For operator4-12, my first version asked the URLs in turn. Beside stopped founders it missed the only running node in 1 of 20 runs, so it now asks up to 16 at once.

For operator4-13, a looked-up state does not prove that it descends from the head, and the live chain's peers refuse the key. So the validator cannot tell an exit from a fork, and names both.
