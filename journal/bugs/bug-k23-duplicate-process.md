# K23: a second process with a live key can sign

Format 4 [bounds the loss](../decisions/correlated-penalties.md) of the cases that remain, and replaces their expected failures.

- **Found:** known from the journal. An independent tester (a model) of the operator's tools also saw a duplicate start while the
  original's `fsync` took 1 s, and once under CPU overload. It then replaced the registered address.
- **Cause.** A lease counted for 2 s by the wall clock, and is renewed on the root loop. Leases with the process's own lock ID were
  ignored, and a cloned machine has the original's.

| Case | Fix | Test, which failed before |
|---|---|---|
| The clocks differ | After the first report of another process, the new one signs nothing for 3 s of its monotonic clock. The original signs the new ID within that time, which ends the new process. | `TestSecondProcessAwaitsAnAnswerWhateverTheClockOrTheLeaseAge` |
| The original renews late | Witnesses remember a lease for 15 s instead of 2 s. | The same |
| A cloned machine | `root/lease` holds the time of the last lease that was signed under this lock. A later one with that lock ID is another machine's. | `TestProcessOnAClonedMachineAwaitsAnAnswer` |
| The original takes back the connection that carries the reports | The wait ends only on a report that shows an old lease, or after 15 s without any. | `TestSecondProcessSignsNothingWhileItsReportsAreLost` |
| Both use one `key_file`, and either fails to rename the marker's temporary file | That file's name depends on the data directory. | `TestSecondProcessWithTheSameKeyFileFailsNoMarkerWrite` |

The last two showed when `TestSecondProcessWithALiveKeyExits` ran repeatedly under CPU load: it failed 4 times in under 70 runs, and with the fixes in none of 66.

**Cost.** A start under another lock within 15 s of the stop waits 3 s, or up to 15 s if its witnesses fail meanwhile. A cheating peer that has kept a lease from an earlier boot can cause
that wait once in each start. A restart under the same lock does not wait (`TestRestartUnderTheSameLockDoesNotWait`). Each renewal appends 8 bytes.
The simulator's twins had evaded the detection through equal lock IDs, and now do so by sending no leases.

| Failed or rejected | Why |
|---|---|
| Overlapping leases of one lock are a conflict | Tried. The clone had caught up before the original's next renewal. |
| An original whose lease has lapsed stops signing, and polls again | Judged on paper. Every validator that is overloaded for 2 s would abstain for up to 8 s more, when the network needs it most. |

## The original returns

An original that is paused or cut off looks dead, so the second process must start. When the original returned, both signed until the second exited.

**Fix.** The second signs only for blocks from 3 s after the original was last heard. So the original must first apply 3 s of the chain faster than the chain runs.
At that point it casts no root vote, passes no block to its shards, and asks its witnesses (`rootnode/returnguard.go`). It continues once all have answered, or
after 2 s, unless one reports another process. Meanwhile its lease says that it is returning, so it is the one that exits: its log lacks the other's votes.
A first version cleared "caught up" instead. An original whose traffic a starting second process had taken then exited in 2 of 12 rounds of limits-4's script.

| `paused-first-process-signs.py`, four networks of real processes each | Banned | The original published its address |
|---|---|---|
| Paused, before | 2 | 4 |
| Cut off, before | 1 | 4 |
| Paused, paused 20 s before the restore, and cut off, with the fix | 0 | 0 |

**Cost.** One new peer message, and a field in the lease. A validator that has fallen 3 s behind votes one round trip later, or 2 s later with a silent witness. A cheating peer with an old
lease can make that 3 s. A halt of the whole root suspends nobody, which is why the trigger is the catch-up and not a lapsed lease.

**Tests.** `TestReturningProcessSignsNoNewBlockAndYieldsToItsReplacement` fails without the fix. `TestReturningProcessWithoutAReplacementResumes` and
`TestHaltOfTheWholeRootSuspendsNoProcess` bound the cost.

Later finds: [operator-5](bug-operator-5-second-process-with-wrong-clock.md), [limits-4](bug-limits-4-original-gets-no-report.md),
[operator-7](bug-operator-7-return-after-halt.md) and [operator-10](bug-operator-10-restarted-second-process.md).

## What remains

- An original that is cut off, or paused together with its clocks, while the root is halted sees an ordinary halt (`TestProcessThatWasCutOffDuringAHaltAsksItsWitnesses`, expected to fail).
  Tried: suspend at the first final block after 3 s without one. That test then passes. But with one witness down, recovery from a partition took 2.5 s instead of 0.7 s
  (simulated, five seeds), and the original has already voted for that first block, or proposed it. It was not kept.
- A returning original whose witnesses are all silent or faulty sees what it would see without a second process, and must continue.
- A vote to finalize or nullify needs only certificates, so the original can cast one before it has fetched the missed blocks. If the second process casts the opposite
  one, the validator has trust 0 for 8 epochs. No run showed that.
- A clone that starts within one renewal of the cloning looks like a restart. Only a wait in every restart would find it. The same holds for
  a clone with a new or outdated `data/`, and a clone of the running process has no start at all.

`TestSecondProcessSignsNothingWithAClonedLock` shows the immediate clone, and is expected to fail.

## Several second processes at once

An independent tester (a model) started second processes of two or three of 4 or 7 validators together. In 8 of 68 trials one caught up beside its original, and 5 were penalized.

My first guess was the tester's: one stale report ended the wait. Requiring one from every connected witness protects against a faulty witness (`TestOneWitnessCannotShowThatTheFirstProcessHasStopped`), but the script still failed.
A trace showed the cause. A small root has only two relays, so a validator's witnesses were itself and one other, and that one's second process had taken its connections. No honest validator got the original's renewals.
Each validator now has four witnesses other than itself: its relays, and then the head poll's collectors. The script then missed none in 73 trials (measured).

A start on another machine within 15 s of the stop now waits 15 s instead of 3 s if a witness is connected but silent.
