# lead-3: a new joiner counted as having lost its votes

- **Found by** the maintainers (models): the set-up of `old-data-after-founders-left.py` failed in 6 of 9 runs. The fix for N2 caused it.
- **Symptom.** One of four founders was stopped, and a joiner got a root seat before its first start was confirmed. The root halted until `validator resume`.
- **Cause.** A joiner's first disk is empty, like a wiped one. So it signed no poll, the other three were no quorum of five, and its head poll waited for the stopped founder.
- **Fix.** Only the command that generates the keys knows that they have never voted. `validator init` writes `data/unused-keys` with the identity and the file's own
  creation time. With that file, an empty vote log and no epoch marker, the log is complete. The first start removes the file before it signs a vote.
- **Why no fork.** The log is complete in fact, so the joiner is like a member that was offline. A backup without `data/` lacks the file. A restored or copied one
  has another creation time. Old keys in a new `init` directory have another identity.

| Rejected | Why |
|---|---|
| `init` writes `first-start` | That file survives a copy, so a backup from before the first start would hide every later loss. |
| The joiner trusts a verified state that does not list it yet | One outdated or faulty node can serve such a state to a wiped validator. |
| A member in its first epoch has no votes to lose | It can be wiped within that epoch. |
| A poll needs only enough signers to intersect every quorum in an honest member | That is 3 of 5, but still 3 of 4 and 5 of 7. |

**Limits.** A joiner that runs a copy of the directory, or keys from `key validator`, still starts as restored. If a copy has run and the original directory is started
later, or a disk snapshot from before the first start is reverted, the file is valid although the keys have voted. That is the snapshot case of
`bug-k1-rollback-forks.md`, with its two defenses.

The script passed 4 of 4 runs with the fix.

**Tests.** `TestNewJoinerCompletesARootQuorumAtItsFirstStart`, on real processes, fails without the fix. `TestS6UnusedKeysFileAppliesToNoCopyAndNoOtherKeys` covers the file.
