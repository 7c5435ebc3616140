# A validator with a hung disk kept its seat

Found by an independent tester (a model) of membership, in the fix of K21.

**Symptom.** A validator whose `fsync` never returned was seated with full trust 31 epochs later. Such seats would accumulate as in N40.

**Cause.** Heartbeats came from a loop of their own, which knew nothing of the root loop.

**Fix.** They stop once the root loop has neither applied a block nor run a timer for half a window. A slow loop does one or the other.

**Test.** `TestS15ValidatorWhoseRootLoopHangsIsReleased`.
