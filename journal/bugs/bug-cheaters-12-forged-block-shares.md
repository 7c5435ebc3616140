# cheaters-12: forged block shares exhaust a follower's memory

- **Found by** an independent tester (a model) of cheating validators, on real processes. It is another instance of [cheaters-2](bug-cheaters-2-decoded-root-bodies.md).
- **Symptom.** Three of a follower's nine sources sent an unsigned body of 8 MB for each height. The follower took 1.7-2.2 GB, and exited under a limit of 1 GiB.
- **Cause.** The assembler decoded each source's body at once, and verified it only when its height was next. It kept one for each source and each of four heights.
- **Fix.** It checks the hash of the encoded body and the proof as soon as the shares suffice, and decodes only then. A height keeps at most that one block, so the list of candidates is gone.
- **Cost.** An honest block is still verified once, and its body is hashed once more. Shares of a later epoch are ignored; no honest source sends them.
- **What remains.** A faulty source can still occupy four encoded shares, or 32 MiB.
- **Tests.** `TestForgedBlockSharesAreNotKeptDecoded` measured 68 MB before the fix, and allows 3.8 MB. `TestForgedBlockSharesDisplaceNoValidOneInAnyOrder` passes with and without it.
  The tester's script measured 1,766 MiB before, 169-183 MiB in three runs after, and 173 MiB in its control.
