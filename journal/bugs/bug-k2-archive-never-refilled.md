# K2: A wiped holder never refilled its archive

Known from the journal. Replacing each disk in turn lost the last 24 hours.

**Cause.** Only the recorder wrote segments. The lists of holders were lost with the disk too.

**Fix.** A validator asks 32 random peers for the holder sets of the epochs that it lacks. If most answer, it takes the most frequent
version of each. It then copies its segments, newest first, and verifies each against the root committee of its epoch. It pauses for as
long as each copy took. A padded proof is accepted only after repeated failures. It logs `the archive is complete` at the end.

**With a cheating fifth.** Nothing proves an old holder set. Cheaters that are half of a sample make that one holder copy the wrong
blocks, within `max_archive_mib`. That is rare at 20% of the reachable validators, and about one poll in six at 40% (estimated).
They cannot make it store a false block. [A later fix](bug-load-3-false-holder-sets.md) replaced that poll.

**Limits.** Readiness does not wait for the copy. A share is taken over [when its holder leaves](bug-operator-13-exits-lose-archive.md).

**Tests.** `TestHistorySurvivesTheReplacementOfEachDisk`. `replace-each-disk.py` runs 8 processes with 4 s epochs, slot moves, two kills of all
validators and each disk replaced in turn; a new gateway then had every block.
