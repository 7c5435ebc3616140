# A proof that a restart is no revert

**Removed.** A failover to other machines and back within 10 s left the record intact, and forked. See [the recheck](restart-recheck.md#the-record-in-shared-memory).

## The problem

One connected but silent validator delayed every restart of a halted root by 30 s (K30), because it may be a paused holder of later blocks. With a cheating fifth, that is every restart.

## What cannot be done

[The head poll's proof](head-poll.md#what-no-protocol-can-do) has a second pair of runs. In run 1, everybody loses power, and a faulty validator then accepts connections and stays silent.
In run 2, all but one are reverted to snapshots of that moment, and the remaining, honest one is paused. The others have the same disks, clocks and messages in both.
So a protocol that resumes run 1 within D forks beside a holder that is paused for D. **The delay that a cheater can cause equals the pause that a holder may take**, unless the members have an input that a revert does not restore.

| Option | Why not |
|---|---|
| A shorter wait | A holder that was paused for 8 s has lost a settled payment on real processes. |
| A shorter wait in large networks | One operator or one storage system can revert any number of validators. |
| Incarnation numbers | A halted root cannot finalize one, and a revert removes it. |
| Wait only once for each silent validator | A cheater answers once after each wait, or a fifth takes turns. And a reverted disk holds an outdated list. |
| No wait for validators that the head shows as absent | One may have returned after the snapshot. Cheaters are present until the restart. |
| Over half of the root has run without interruption | [It needs 60% to be as safe as the collectors](confirm-then-sign.md), and a quorum is 67%. |
| A TPM counter, SMART counters or the VM generation id | They need privileges or are absent, and a virtual TPM is reverted too. |
| The same boot id, and unchanged file times | `zfs rollback` needs no reboot, and restores the times. |
| **A record in shared memory** | Chosen. It covers every restart but a reboot. |

## The rule

A confirmed process writes the time of its last step and a mark of its last durable vote to `/dev/shm`, in each round and after each fsync of the vote log, before it signs. A new process is confirmed at once if its log holds that mark,
and the time is at most 10 s old. It is then as good as the old process after a pause of 10 s, which the rule on clock gaps already accepts.

| Event | What the new process finds |
|---|---|
| A crash, an upgrade, a disk error | The mark |
| A reboot, or a new container | No record |
| A rollback of the disk in the same boot | A log without the mark |
| A run on a copy of the disk, on the same machine | A mark of that run, which its own log lacks |
| A run on another machine, and the return, all within 10 s | **The mark**, as after a pause of under 10 s |
| A snapshot of the memory, with the clock set | An old time |
| A snapshot of the memory within 10 s of the stop, resumed with its clock | **The mark.** A running process in such a snapshot was never covered either. |

A missing proof counts as an ordinary start, not as a loss, so a stale file can cost only time. A quorum of confirmed members needs no head poll, and so neither the 30 s nor the 2 s.

**Cost.** One `write` of 16 bytes to tmpfs for each fsync and round, and a file of 4 KiB for each validator, which the next start on that machine removes after 5 minutes.

## What remains

If the quorum needs rebooted members, a silent validator still costs 30 s, and every such restart 2 s. Validators that are down cost nothing more.
A test that only kills processes no longer shows these waits, unless it keeps them down for over 10 s.

## What failed

The record's name first included the data directory's lock. A quorum that ran on copies for a few seconds and returned to the originals found their records untouched, and forked beside a paused holder.
An independent tester (a model) showed that on real processes, in 3 of 3 runs. The name now holds only the network and the validator.

Members now sign their first root poll only when the head poll ends. A collector had opened that poll at the first query, 2 s earlier, so it lacked most followers' nonces. Those caught up a second late, and often in the next epoch:
12 of 40 simulated clusters missed a limit of 5 s in one of 9 power losses. A collector now opens no poll until it is confirmed itself (3 of 40), and may run two in a row after a pause (0 of 40).
