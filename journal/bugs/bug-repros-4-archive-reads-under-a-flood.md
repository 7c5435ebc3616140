# repros-4: one client's flood makes other archive reads `unavailable` (open)

Found by the port of `archive-starvation.py`, one of [the reproduction scripts of earlier testers](../experiments/old-reproductions.md). Unchanged, it passed on an empty segment, because its transfers no longer decoded.

**Symptom.** One client sends 100 `GetSegment` calls a second for a segment of over 400 kB, and abandons each. Ten other addresses read the same segment once. In 4 of 6 runs, 2 to 4 of them got `unavailable`.
The two right runs were on overloaded cores. eb550a5 was right in its one run. No read got the false `pruned` of [N27](bug-n27-busy-reported-as-pruned.md), and the clients retry `unavailable`.

**Likely cause, from the code only.** Holders limit their upload to each validator. The fetches of all its callers poll for that budget, so the flooder's four can win every time until another's 15 s have passed.

**Options, not tried.** Let the fetches of one query share an answer, which a flooder evades with different queries. Or give the callers turns after a `ResultBusy`.

**Tests.** `TestOneCallerDoesNotStarveTheOthers` does not show it, and it has no expected-failure test yet.
