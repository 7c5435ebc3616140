# N45: exited validators closed admission

Found by an independent tester (a model) of membership.

**Symptom.** After 4,084 joins and exits, a network of one committee refused every join (`exited-validators-fill-registry`).

**Cause.** The limit that protects committee sizes counted every registry entry.

**Fix, in part.** It no longer counts exited validators, and an entry loses its addresses when its bond returns.

**Open.** An id is an index in the registry, and is never used again. An exited entry takes over 200 bytes, so the documented 65,536 entries
exceed the 8 MiB in which a root state must travel, and no validator could then catch up. Joins now stop at 16,384, with a message that
names the remedy: a move to a new genesis drops exited entries. A full fix must reuse ids, which changes the transport's directory, the
transition log and the evidence, and must keep old keys out without storing them. That was not attempted for lack of time.

**Test.** `TestS13ExitedValidatorsDoNotCloseAdmission`, whose last step is expected to fail.
