# payer-8: a `conflict` later became `expired`

**Found by** an independent tester (a model) of the ledger and the payer's commands.

**Symptom.** One body paid. A second body with its id, valid 60-121 s longer, was `conflict`, and from about 200 s `expired`. That is true of the
second body, but a payer who takes it for the id's outcome pays again. The clients never sign two bodies with one id unless the caller sets it.

**Cause.** The state prunes an outcome by the first body's `valid_until`, but absence was judged by the second's. The archive search and the
outcomes file of a move had the same mistake. So had the opposite order: a body that expired before another one paid went from `conflict` back to `expired`.

**Fix.** A status covers all bodies that a dated id allows, in Go and TypeScript:

- Absence proves expiry only while the watermark is below the id's window. Later it proves `pruned`.
- Another body's record is a `conflict` even if the transfer's own `valid_until` is below the watermark.
- If the transfer's own validity period has no outcome, the archive search reads the rest of the window's. It ends at the watermark, because the state
  has every later outcome. So it needs neither a block that is not yet archived nor the last blocks before a move.

TypeScript now also refuses a body outside its window, as Go did, and so takes no proof of absence for it. No consensus rule changes.

**Not fixable: undated ids.** Any earlier time could have their first body, so no bounded state or search shows that such an id is unused
([K5](bug-k5-reused-id.md)). Two partial options were rejected on paper:

| Option | Why not |
|---|---|
| Require a watermark 121 s below `valid_until` | The watermark passes that within a sweep of the expiry. JSON callers would get `pruned` for ordinary expired transfers, unless the replay table grew by another 60 s |
| Record every conflict in a block | It would charge a fee where none is promised, and miss each body that is only watched, or sent after it has expired |

**Cost.** Computed: the state proves the expiry of a client's transfer for at least 90 s instead of 121 s; b671b9f did for 60 s. Later, an expired
transfer needs up to 241 s of blocks instead of 120 s, and stays `pruned` if one is missing. An executed transfer needs no more blocks than before.

**Tests.** These failed without the fix: `TestConflictNeverBecomesExpired`, `TestS7BodyWithAPaidDatedIDIsNeverExpired`,
`TestOutcomesFileExpiresADatedIDOnlyIfNoBodyCanBePruned`, and the three tests of dated ids' statuses in `vectors.test.js`.
`TestConflictOfAnUndatedIDNeverBecomesExpired` is expected to fail. The tester's script passed afterwards (one run).
