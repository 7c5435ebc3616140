# operator-30: requests for hints displaced announcements

- **Found by** an independent tester (a model) of the root, on real processes, in [the fix for operator-8](bug-operator-8-no-dialable-collector.md).
- **Symptom.** Four of five validators moved, and the fifth started 7 s later. The root was still halted after 60 s.
- **Cause.** A validator took one query per peer and tick. A moved peer's request for hints could precede its announcement in every tick.
- **Fix.** A query that holds a hint has its own quota of one per tick, which [operator-31](bug-operator-31-outbound-only-keeps-future-hint.md) needs too. A cheater gains one more response per second.
- **Test.** `TestHintRequestDisplacesNoAnnouncement` failed before. With the tester's script, the root resumed after 5 s (two runs).
