# simulator5-3: a chunk request crashed a joiner that was still catching up

- **Found by** the simulator with `--changes`, at seed 3192: `panic: index out of range [12] with length 12`. Not run on real processes.
- **How it showed.** After a revert, a joiner replayed root states from before its registration. An honest peer asked it for a chunk of a shard that was under load in that state, and the process panicked.
  By reading, every new or wiped joiner passes through such states, and any registered peer can send the request.
- **Cause.** `isExemptSource` read the validator's own registry entry without a bounds check.
- **Fix.** A validator that its root state lacks is not exempt. The other direct reads of the own entry in `internal/service` check the bound, or run only for a member.
- **Cost.** None.
- **Test.** `TestJoinerServesChunksBeforeItsRootStateListsIt`.
