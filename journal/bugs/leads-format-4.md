# Leads in format 4

Independent testers (models) of d197c9fd left these. None has a script. "Read" means that it comes from the code alone.

| Part | Lead | Evidence |
|---|---|---|
| Root | A faulty source that is first with a valid body under its own commitment makes the honest sources count as missing (`assembler.go`, `isDeliveredBy`) | Read |
| Root | `CheckUpgradeQuorums` covers neither the beacon's holders nor a shard that starts in the same block. | Read |
| Shard | A faulty successor can keep timeout votes for longer than 1.5 s, because `handleTakeover` checks no age | Read |
| Shard | `blocksCaptures` ignores an overload of the payer's own shard, so a hold may be released while its capture is `busy` | [Fixed](bug-hold-released-in-an-overload.md) |
| Shard | A faulty member can fill a leader's queue with transfers whose witnesses are of a future root height | Read |
| Archive | `the archive is handed over` does not check that a later committee has the leaver's shard | Read |
| Gateway | A retired shard's payments are never pruned, so a page can have a hole in time | Seen twice |
| Gateway | After a halt of over a day, a new gateway may be ready before it has the blocks from before the halt (`checkComplete`) | Read |
| Client | `pay --proof --gateway` for a payment over 24 hours old exits with 4, although the gateway has the block | Seen 3 times |
| Process | SIGHUP in the first 10 ms ends a validator, and systemd does not restart it after that signal | 3 of 3 |

## What held

- Five histories of 10 to 15 founders, 2 of them faulty, passed the tester's own checker through kills, pauses, cuts, wipes, reverts, live upgrades, key replacements and retirements: about 197,000 transfers and 107,000 reads.
- A production genesis of 64 validators went through a join, an exit, new keys, 32 restores, a kill of all and a move, once.
- Halts of 29 and 50 hours, with shifted clocks, gave right answers afterwards.

Nobody has tried real systemd, a whole epoch of 30 minutes, an upgrade of the account price, a seller across a move, or a rollback during a retirement.

## From the checks of version 5

Independent testers (models) read these, and did not reproduce them. Their scripts are in [a patch](../experiments/reproductions-of-version-5.patch).

- The limit on staged credits (c8fb29ed) has no version, so new voters could refuse a proposal of an honest d197c9fd leader after dropped credits. [Fixed](bug-staging-limit-without-a-version.md).
- The adversary's documentation says that no rule reads a false load report, but one now delays the release of holds.
- One payer near saturation had a median of 4.7 s, against 1.4 s with d197c9fd's client (one run, on different cores).
- A payout that began over 23 hours ago and is read in part may look unfinished for good. It has since been [confirmed and fixed](bug-partial-history-looks-unfinished.md).
- Not tried on processes: wrong leaves or hints, conflict proofs, late withdrawals of signals, terms of 5 minutes, and an overload that lasts until transfers expire.
- A leader with a slow downlink beside one hot payer twice kept a whole term of 20 s, with a p99 of up to 13.5 s. A cheater that throttles on purpose might keep a long term. It is now [an open bug](bug-slow-downlink-keeps-a-long-term.md).
- A restored validator that became light logged `the archive is complete` with 3 of 24 MB (one run; no loss was shown). [Fixed](bug-light-validator-archive-complete.md).
- No recording or vector pins version 5, and no scenario upgrades from version 4 to it.
