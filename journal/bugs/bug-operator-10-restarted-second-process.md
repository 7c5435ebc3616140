# operator-10: a restarted second process with a wrong clock signed

- **Found by** an independent tester (a model) of the operator's tools, in [the fix for limits-4](bug-limits-4-original-gets-no-report.md).
- **Symptom.** A second process whose clock was an hour ahead exited, and its supervisor restarted it. It then caught up and published its address, and the first one exited.
- **Cause.** Renewals counted only if they were newer than `root/lease`, which the previous start had written with the wrong clock.
- **Fix.** Only the leases of a process that has caught up set that bound, and it is at most 2 s after the stored root block's time.
- **Cost.** A record has 16 bytes instead of 8. After a reboot during a halt, a cheating witness can replay the leases of that halt, and delay the start by up to a minute.
- **Limit.** The bound still hides a first process whose clock is behind by more than the time since the second machine last ran alone. The second then exits only if the first receives a report.
- **Test.** All three cases of `TestRestartedSecondProcessWaitsWhateverTheClocks` failed before. With the tester's script, none of 15 starts caught up.
- **A second cause.** That test later failed with another order of messages: a renewal did not count if a peer other than a witness had reported it first. Witnesses' reports now have their own timestamps.
