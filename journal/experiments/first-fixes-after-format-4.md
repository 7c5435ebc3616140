# The first fixes after format 4: scripts and costs

## Scripts

The 175 scripts of earlier testers (models) ran once on 7cf5b807, eight at a time on a busy machine. **166 were right.** Their controls were not run.

| Script | Result |
|---|---|
| `charge-during-upgrade-notice`, `payout-exceeds-max-charge`, `slow-clock-edit-pays-twice`, `payout-removed-duplicate-resent` | They cannot pass, because a payout now begins with a [marker](../decisions/payout-markers.md). Their ports are right, and an independent tester (a model) found them as strict. |
| `gateway-stores-witnesses` | limits4-3 is open. Only the documented size was corrected. |
| `reused-id-pays-twice` | K5, as in d197c9fd |
| `ban-lost-in-migration`, `last-holder-cannot-hand-over` | No result, as in d197c9fd |
| `weak-validator-never-ready` | Not ready after 100 s. Two later runs beside two of d197c9fd took 63 and 83 s, against 64 and 92 s. |

`staged-credit-breaks-snapshots` was right in all 8 runs that reached its trigger. Five more failed in their set-up.

[This patch](reproductions-after-format-4.patch) holds those ports, and the scripts of the testers whose ids end in 5, 6 or 7. `git apply` it in an empty directory.
A script takes the programs from `SALVORA_BIN`, with d197c9fd in its `format4/`, and the source from `SALVORA_SRC`. It exits with 0 if the behavior is right, 1 for the bug, and 2 if its set-up failed.

Eight testers checked the fixes, for about 10 to 25 minutes each. They found 39 bugs, of which about half came from the fixes; their files are `bug-*6-*` and `bug-*7-*`.
Payouts without a name had the most. No tester has seen the fixes of late7-1, clients7 and simulator5-3. None has run those of the dashboard, consensus4-1 to -3, core5-1 to -3,
payer4-12, payer4-13, operator5-7, keys6-1, ledger6, limits6-3, simulator5-1, simulator5-2 or scale4-1.

## Cost on the main path

Measured on 32 idle AMD EPYC cores, alternately, with 48 validators in 4 committees, 200,000 accounts, epochs of 10 s and no delays:

```sh
salvora bench --dir D --workload retail --rate 15000 --duration 30s --seed 7 --json
```

| | d197c9fd | 7cf5b807 |
|---|---|---|
| Validators' CPU time, s | 222, 201, 199, 197 | 202, 196, 199, 204 |
| Settle p50, ms | 341, 330, 326, 320 | 324, 338, 330, 330 |
| Worst committee's p99, ms | 563, 541, 513, 508 | 545, 550, 557, 558 |

Every transfer settled, and each median lies within d197c9fd's range. The costs of [payouts](../decisions/payout-markers.md), [paid requests](../decisions/paid-request-states.md) and [restarts](../bugs/bug-k1-answer-timeout-by-size.md) are in their files.

## Not done

- No scenario was run after these fixes, and nothing on more than one machine.
- The simulator ran 1,014 seeds with combined faults, on earlier builds. Only its four new mutants were run.
- These need rules version 5: [three bugs of membership](../bugs/bug-rules-that-need-version-5.md), `stalled-destination`, `voided-conflicts`, `members-13`, `oversized-slot`, witnesses above a block's weight, and leaders that stay for an epoch.
- `copied-lost-chain`, `operator-8`, `operator-16`, U4 and U11 were not attempted. U5 had been fixed before d197c9fd, by 563ae19f.
