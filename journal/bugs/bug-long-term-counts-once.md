# A long term counted as one, so its leader lost credit for its service

**Found by** a run of `slow-service-fifth-small` on version 5, which failed `attackers_lose_work` three times of three. d197c9fd failed it once of three.

**Cause.** [Long terms](../decisions/long-terms.md) changed the length of a term, but not its weight in the evidence. A leader that served for 5 minutes got one completed term, and none if it then failed.
So one failure after minutes of service removed an honest leader from the candidates, and it lost more work share than under version 4. A cheater that is voted out within seconds had the same record.
The scenario saw that as fewer honest terms.

The first suspicion was that attackers keep long terms. They led 0-16% of the time in eight simulated seeds, for a fifth of the seats. One of them lasted a whole epoch, just inside the limit for staging (K28).

**Fix (version 5).** A term counts once for each `TermDuration` up to its last header, rounded. If it fails, the last of those is the failed one. The counts are then those of version 4 for the same service, for attackers too.
The fix changes the evidence, and not who leads in these runs.

| Simulated, the scenario's behaviors at 100/s, seeds 1-8 | Attackers' terms | Those of five honest validators | Seeds with fewer |
|---|---|---|---|
| Before | 3, 4, 5, 3, 2, 2, 0, 3 | 3.0, 3.5, 3.25, 3.5, 3.75, 3.5, 4.0, 3.75 | 5 |
| After | 3, 4, 5, 4, 2, 2, 0, 3 | 5.0, 5.5, 5.25, 4.75, 5.75, 5.5, 6.0, 5.5 | 8 |

[Real processes](../experiments/scenarios-with-controls.md) still fail the scenario by the draw, as they do with d197c9fd.

**Cost.** A cheater that serves four `TermDuration`s within the limits can fail once and stay a candidate. Under version 4 that took four draws.

**Test.** `TestL2LongTermCountsAsTheShortOnesThatItReplaces`.
