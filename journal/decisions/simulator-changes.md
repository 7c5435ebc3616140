# Simulator: changes under faults

## Problem

Testers found a fork, a halt of the root, an unloadable shard and lost history (operator4-1, consensus4-1, consensus4-3, record4-3). Each needs a fault or a cheater at the
boundary of a change. The seeds made no changes, three hand-written tests made one kind each, and no invariant covered snapshots, the archive or honest proposals.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Seeds | Add changes to the existing ones, or a second mode | `--changes`. Tests depend on the existing draws, and a seed with changes costs about three times as much. |
| Unknown keys | Drop their messages, as before, or model `host.Probes` | The model. Without it, no holder can reach a quorum with retired keys. It has the kinds and the limit of one proof a second, but no byte budgets. |
| Revert of a quorum | Any set, or the largest that the guarantees cover | The latter. The simulator knows each vote, so it spares one voter of each shard block that is or can become a head. |
| Invalid proposals | Match the log line, or check each proposal without caches | The check. It also sees a proposal that no voter receives. |
| Archive | All final blocks, or those that an honest voter has not lost since | The latter, which is the assumption of one honest holder. It skips the blocks that only a refill has kept. |

## The old bugs

Each fix was undone alone with `go build -overlay`. All figures are simulated. The transport does not run, so for operator4-1 the overlay restores the old probes of
`rootnode`, but not the refusal of a dial. For the three slow searches, seeds whose configuration cannot show the bug were skipped.

| Bug | First seed found | Violation |
|---|---|---|
| operator4-1 | 82 | Two root blocks are final at one height. About a quarter of all seeds halt for good instead, because one reverted validator has unchanged keys. |
| consensus4-1 | 81 | An honest leader proposes a report with an invalid signature. This seed has no cheater, so an honest replacement sufficed. |
| consensus4-3 | 98 | A chunk of a final state does not load. |
| record4-3 | 29, then 44 | The archive lacks a block of the closed shard. |

Earlier drafts and builds found consensus4-1 at seed 11, consensus4-3 at 75, 16 and 7, and record4-3 at 36, 188 and 40, so expect a hundred seeds for each. The second chain showed in 2 of 300 seeds, and in none of 320 on another draw.
A change of the protocol redraws the four seeds in the tests. `safety-mutations.go` then relies on the fixes' own tests.

Protocol version 5 redrew them. The tests now have 43, 24, 31 and 37, in the table's order. Each shows the table's violation with its fix undone alone, and passes with it.
Seeds 94, 70, 75 and 51 do the same. Searching only configurations with at least four key changes, or with a retirement, found all in two minutes on 12 cores.

No redraw loses these bugs. With the four fixes undone, these directed tests fail, in the table's order: `TestS6RevertedQuorumWithRetiredKeysContinuesTheChainOfAHolder`,
`TestPoolProposesNoDelaysThatItsLeadersReplacedKeyHasSigned`, `TestSnapshotLoadsWithAStagedCreditFromADeactivatedShard` and `TestLastBlocksOfAClosedShardAreArchivedAfterARestart`.

## What failed

- With a fault phase of fixed length, 1 of 150 seeds had a fault at the close of a shard: a retirement needs 16 moves, and faults abort them. The phase now waits for the
  changes, and no fault starts in the bulk of a retirement.
- record4-3 stayed hidden for over 200 seeds. Joiners restarted the shard during the 60 s of the archive check, and its next block proved the lost ones. Most retirements are now final.
- The first rule for data loss let every validator that counted as faulty lose its disk again. A starting shard makes all earlier losers count, so a whole committee was wiped.
- No validator reports a closed shard's last blocks after a restart, so the model executes those from the proposals. That showed that the simulator had never seen the proposals
  that small committees get as one fragment. The adversaries' hooks on proposals still miss them, and a fix would redraw the existing seeds.
- Packets outlive a process here, but not a real connection. A lease in flight across a key replacement then looked forged, so those are dropped.
- An outdated process that is the first to finalize the new rules stops before anybody has announced them. The check of its stop now waits for that block.
- Beside a silent validator, each restart with new keys can halt a small root for 30 s (K30), also during the healing. A step that contains such a restart gets another 60 s.
  The same holds for an I/O error that was armed before the healing and fires during it. Seed 20039 without changes failed for that reason.

## Sweep

About 1,000 seeds with changes and 220 without ran on the last three builds, at about 3 s and 1 s of CPU time each. The goal of 10,000 needs about 8 CPU-hours, and was not reached.

Of 230 seeds from 900000 at 8c0c3394, one failed, for [a mistake of the simulator](../bugs/bug-simulator-duplicated-lease.md). The next 130 all passed, after the fix of [halt-after-revert](../bugs/bug-halt-after-revert.md).

## New bugs

[simulator5-1](../bugs/bug-simulator5-1-lease-of-a-replaced-key.md), [simulator5-2](../bugs/bug-simulator5-2-manifest-of-a-replaced-key.md),
[simulator5-3](../bugs/bug-simulator5-3-chunk-request-crashes-a-joiner.md) and the open [simulator5-4](../bugs/bug-simulator5-4-lost-head-hides-earlier-blocks.md), for which a rare seed still fails.
