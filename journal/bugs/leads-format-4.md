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

- The adversary's documentation says that no rule reads a false load report, but one now delays the release of holds.
- One payer near saturation had a median of 4.7 s, against 1.4 s with d197c9fd's client (one run, on different cores).
- Not tried on processes: wrong leaves or hints, conflict proofs, late withdrawals of signals, terms of 5 minutes, and an overload that lasts until transfers expire.
- No recording or vector pins version 5, and no scenario upgrades from version 4 to it.

## From the tests at the limits

Independent testers (models) read these or saw them once, on a machine that was short of processor time. Their scripts are in [a patch](../experiments/reproductions-at-the-limits.patch).

| Area | Lead |
|---|---|
| Holds | A member's send buffer or proof budget can refuse a capture while its leader reports no queue. All captures of a Go client share one window for each shard. |
| Proofs | A hung committee can fill the shared window of wide transfers for 10 s. Replays of one pending transfer count separately in its signer's window. |
| Inclusion | A payer whose pulses leave one block without a queue could end an honest leader's exemption. Trials caused no such vote. |
| Slot moves | On saturated hosts most moves abort, also with d197c9fd. Two retirements beside a cheating fifth were unfinished after 200 s of load. |
| Overload | With validators of 0.1 cores, 444,723 of 459,981 transfers were unresolved 90 s after the load. |
| Sellers | After a fork, or a rollback that undoes a hold's open, a seller keeps serving from its stored session. The TypeScript voucher log has no checksum. |
| Buyers | A free repetition that gets 500 or 503 is used up. After a proxy's 408 for a charged request, the next one probably gets 402. |
| Payouts | An abandoned correction at another path may refuse unrelated files at that path. |
| Operators | A rollback seats validators that have since exited, and does not name them. `next-keys` can fail at a lagging node. |
| Feeds | 2,000 feeds through a kill and pauses all stayed open, but 14 and 457 of 22,500 payments were still undelivered at the script's deadline. |

Four recorded runs with every kind of client agreed with the replay: 55,158 transfers, 39,811 reads and 4,393 orders, through 43 faults of the network and 88 kills of sellers.
Every procedure of the operators' manual was run, except the installation, the alerts, a reload of the certificate and a further committee. Stores of all four released formats opened whole, singly and in a chain.
