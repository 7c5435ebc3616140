# keys6: what a check of the key and clock fixes found

An independent tester (a model) tried the fixes of operator4-1 to -5, K1 and N15 on real processes.

| Id | Symptom | Cause | Fix | Test that failed without it |
|---|---|---|---|---|
| keys6-1, caused by the fix of N15 | The clocks of 64 production validators stepped back by 90 s for 70 s. After their correction, block time stayed 92 s behind, and every read was `stale`. | The filter followed the wrong step, and then waited for a block to prove the right time | A return to a time that was accepted before needs no proof | `TestClockReturnsFromAWrongBackwardStep` |
| keys6-2 | After a revert, `next-keys` offered a snapshot's stale `.next`, and the seat returned to retired keys | Nothing said which identity those keys were made to replace, and the registry forgets retired keys | `.next.replaces` names it. Keys for another identity, or that the registry has used, are moved aside unless their approval is pending. | `TestS28ValidatorCompletesItsKeyReplacementWithoutTheCommand` |
| From its review, caused by the fix of operator4-1 | 900 Mbit/s of pings from an unknown key took a validator's core, and payments up to 3.8 s | The bound of 2 MB on such a connection had gone with the eight slots | A connection ends after 256 kB of frames that reach no handler. Proofs and downloads do not count. | `TestConnectionOfAnUnregisteredPeerEndsAfterUselessFrames` |

A second tester (a model) found that the first form of that file, with one identity, outlived its keys (late7-1). `next-keys` then moved aside approved keys from `key validator`, and the validator
could not start. The file now also names the keys that it is about. The same test has that case.

A `.next` that d197c9fd wrote names no identity, so only the registry's last 8 epochs protect it.

## keys6-3

A validator that was down during its own replacement, and reached no API, started with its old key and was never ready. Running peers give that key only proofs, and it never tried `.next`.

While no root block arrives and a `.next` exists, it now runs the joiner's lookup with those keys, from its own head and on a second transport without a listener. If a later registry lists them for its id,
it restarts with them. The old keys keep serving meanwhile, so a holder delays no restarting quorum. In a real halt, the lookup costs one refused connection a second.
`TestValidatorThatMissedItsKeyReplacementNeedsNoAPI` shows it.

A validator that is restored with only its retired keys still cannot learn why it is not ready, unless it reaches an API: peers serve the registry to no other key.

## What held

Two rolling upgrades from d197c9fd, in which 2 and 4 validators stayed old, passed 65,088 transfers, 49 epochs and 8 kills of all. Three reverts with every key replaced kept the right balance.
