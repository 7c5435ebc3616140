# Independent check of restarts and check groups

An independent tester (a model) ran the unchanged programs as separate processes on 5 shared cores, on builds from 0c60ac59 to ff86b7e0. All counts are measured.

## Finds

| Fault | Runs | State |
|---|---|---|
| After a fork, an honest holder of the lost chain halted the next restart, and moving its data aside did not help | 7 of 7; the control without the holder passed | [Fixed](../decisions/restart-recheck.md#an-independent-testers-finds); 3 random runs pass |
| A reverted quorum lost a settled payment beside a slow holder that had replaced its keys | 2 of 2; 0 of 2 with the old keys | Fixed; 1 run passes |
| The same beside a hung holder that was killed and restarted within its 30 s | 2 of 2 | Fixed; later random runs pass |
| When 2 or 3 validators were cloned at once, a clone missed its running original, and both signed. Five were penalized. | 7 of 74 trials; 0 of 34 with one clone | Fixed; 0 of 63 |
| After a fork, a wiped validator copied the lost chain from a holder, and was never ready again | 2 of 19 wipes; 0 of 12 without the holder | Open: copied-lost-chain |

## Without a find

| Check | Size |
|---|---|
| Random kills, pauses, wipes, absences and reverts of a root quorum beside a payer, with epochs of 2-20 s | About 200 faults, 82 of them reverts, on 4-7 validators and once on 80. The control with an absent holder forked. |
| Client histories under random faults, replayed on a separate ledger model | 8 runs of 8-15 validators, 429,000 transfers. Two discarded unsynced writes at each kill, two had lying peers, and one had mixed hardware. Three were on ff86b7e0. |
| A root of 4 of 6 seats, restarted or wiped, then `validator resume` or a returning seat | 4 runs |
| A root of 264 with check groups and 2 s rounds, a fifth forging certificates, 75 killed, then all restarted | 1 run with load, checked by `salvora-lab check`. One committee lost its quorum for a minute, and 103 of 5,700 payments expired. |
| Edge-case and forged Ed25519 signatures on AVX-512, AVX2 and portable validators | 18,665 valid ones settled, and 5,155 forged ones were refused |
| A running Go client and a gateway after 11 joins and the death of all founders | 1 run |
| Look-ups of pruned outcomes under overload | 240, all right |
| The Go x402 client beside a server that was killed 8 times | 4,231 served requests, each charged once |
| Payment request URIs in Go and TypeScript | Of 4,800 mutations, none has two meanings. Only one parser accepts 176, such as a space in the amount. Since both match one grammar, they agree on all of 300,000 other mutations. |

The checker reported 15 of 16 planted errors; it missed an exceeded capture limit, for an unknown reason. In one run with lying nodes it also flagged their unverified JSON answers, which no promise covers; without those it flagged only the missing answers.
In the run with mixed hardware, the `weak` validator did not answer for a minute (K11).

## Not tested

Resumed snapshots of memory, wrong clocks, a cheater that replays a lost chain's shard votes, the TypeScript x402 client, and reverts of several committees.
A fast validator that returned from a rollback called itself light for 3.5 s. A quorum that needed validators with 0.015 cores, half of `weak`, once settled nothing for 60 s.
