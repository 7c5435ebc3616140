# operator-5: a second process with a wrong clock stopped or silenced the first

- **Found by** an independent tester (a model) of the operator's tools, in the first version of [the fix for K23](bug-k23-duplicate-process.md).
- **Symptom.** The first process exited in place of a second one whose clock was behind. After a second one whose clock was ahead, it answered no later one.
- **Cause.** Start times from different clocks decided which process was older, and one timestamp stood for all other processes.
- **Fix.** A lease states whether its process has caught up, and start times only break a tie. The newest timestamp is kept for each process.
- **Test.** `TestFirstProcessAnswersEverySecondProcessWhateverItsClock` failed before.
