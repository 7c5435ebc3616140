# lead-4: one silent validator keeps a partly restored root halted (open)

**Found by** the simulator. An independent tester (a model) of changed tests saw that a smaller fault budget hid it. N2's fix caused it.

**Symptom.** Of seven root members, one is a silent attacker and two have lost their disks. Six run, but the root stays halted until the
operators of those two run `validator resume`. b671b9f resumed unaided, which is how it forked (N2).

**Cause.** Four members have their votes, which is no quorum, and the other way out of a loss needs every validator's report.

**Why it stays.** A later block would have five signers: possibly the silent member, the two wiped ones, and two of the four that deny
it. A root of seven must tolerate two liars, so the answers do not rule that block out. The silent member would then be its only honest
holder. Resuming after a timeout would reverse its payments.

**Tests.** `TestRootResumesWithASilentMemberAndAThirdWiped` is the expected failure, and also requires that `validator resume` ends the halt.
The simulator has its original fault budget. If a validator without its votes still waits after 60 s, it runs that command with only the
adversaries excluded, and counts the run as `operator-resume`. `TestPromisesHoldUnderEveryFaultKind` allows no such run.
Of 10,000 new seeds from 9400000, at 1409584, two needed that step, and none broke an invariant.

**No size helps.** Let a root of n have the quorum q and up to f liars, and let k members with intact logs deny a later block. Its signers can be the other n - k and f of those k, so it is ruled out only if
k > n - q + f. With f just under a third, that is k >= q, give or take the rounding, and such a quorum already resumes by itself. Followers add nothing, because a block can be final before any of them has it.
