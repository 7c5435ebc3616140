# limits-4: a second process with a wrong clock signed, because the original got no report

This continues [K23](bug-k23-duplicate-process.md).

Found by an independent tester (a model) of the stated limits. With ten validators, the second process can hold the newest connection at every witness. The original then gets
no report and signs no ID. With a wrong clock the second saw only old leases, and signed after 3 s.

**Fix.** It also waits while its witnesses report newer leases of the other process, whatever their time. That had been rejected, because a cheater can replay old leases in order. Now only a
witness can do so, and only with leases that are newer than `root/lease`. **Cost.** A cheating witness can delay a start without `data/` by up to a minute.
**Test.** `TestSecondProcessWithAWrongClockWaitsWhileTheFirstRenews` failed before. The tester's script passed its 12 rounds.
