# A quarter of the machines cut off: which feedback loops are real

## Question

On 1,000 validators at 60,000/s, a quarter of the machines were cut off for 70 s. 117,000-203,000 payments expired, the root fell under 1 block/s at worst, and payments took
over 5 s for 50 s after the healing (measured, d197c9fd; scale4-1). The logs suggested six feedback loops. Which of them matter?

Every figure below is **simulated**, at the measured CPU costs (x2.4), unless it is labeled otherwise. Lists go by seed, from 1.

## Answer

- **Most of the expiries and of the slow recovery are arithmetic.** With under 13 fast members, the hot committee carries about 2,100 of its 4,400/s. No switch raised that by more than the
  differences between seeds. After 60 s, its hot payer has a backlog of about 80,000, and the rest has expired. The returning members need 7-20 s to catch up, and the backlog
  then drains at the spare 2,500-3,000/s. That is 35-45 s (computed), as in the runs. The payer's neighbors are within 3 s again 10 s after the healing.
- **Two loops were bugs, and are fixed:** [weak root members](../bugs/bug-scale4-1-root-needs-weak-members.md), and [neighbors that yield to the hot payer](../bugs/bug-scale4-1-neighbors-yield-to-a-payer.md).
- **Two more are real, and open:** takeovers of honest leaders, and each term's start at a rate that the committee has lost.

| Suspected loop | Verdict | Evidence |
|---|---|---|
| Slow root members stop voting when the quorum needs them | **Real; fixed** | 11, 1, 15 blocks in 30 s before, and 36, 39, 46 after |
| Slow certificates end honest terms | **Real** where the quorum is far too slow | Without those votes, `slow` has 0-2 takeovers instead of 11-14, and 49-53% more goodput in three seeds, but 34% less in the fourth. `hot` gains 3-15%. |
| Takeovers reopen the clients' windows | Not found | `no_reopen` changes the goodput of `hot` by under 3%, and that of `slow` in both directions |
| Shorter epochs move voters too early | Not found | `no_short_epochs` gives about the same. The epoch of the cut lasted its deadline of 45 s in all three seeds. |
| Load lowers the measured capacity | Not shown to harm | The hot committee's median fell from 1,137 to 819 kB/s at most. `keep_capacity` was no better. |
| Slot moves stay open | Not shown to harm | The slot table first changed 45-60 s after the cut. `no_moves` gives about the same goodput. |
| New: the client's shared flow yields to the hot payer | **Real; fixed** within one client | Up to 24,849 expiries of neighbors before, and 327 after |
| New: each term starts at the measured capacity, which counts absent members | **Real** | Each term begins with a limit of 6,800/s, makes little progress for 3 s, and then falls to 1,100-1,200/s. `stable_leader` keeps the neighbors' median near 2 s. |

Three seeds show only large effects. `keep_capacity`, `no_moves`, `no_reshuffle` and `stable_leader` change the root state, so they also change the draws of committees and leaders.

## How to repeat it

Apply a patch to the commit in its name, build `salvora-lab`, and run `quarter-cut-off.sh CASE OPTIONS SEED`. The patches hold every switch, and print goodput and latency for each 10 s.

| Case | Patch | Network | CPU time, memory (measured) |
|---|---|---|---|
| `hot` | [5d80579d](quarter-cut-off-5d80579d.patch) | 3 x 25 with 750,000 accounts each. One has 3,000/s of one payer and 1,400/s of its neighbors. A cut of 60 s leaves it 10 fast members. | 160 s, 10 GB |
| `root` | The same | A root of all 100 validators, of which 29 are cut off for 30 s | 70 s, 2.6 GB |
| `random`, `full` | The same; these ran on d197c9fd | 8 x 25, and 40 x 25 with a root of 400. A random quarter is cut off. | 340 s, 12 GB; 910 s, 19 GB |
| `slow` | [a3239467](quarter-cut-off-a3239467.patch) | One committee of 10 with the load of `hot`. For 50 s, six members have 0.15 cores instead of 0.5. | 25 s, 2.5 GB |
| `overload` | The same | 5,400/s of many payers for 30 s and then 900/s, on 0.12 cores | 12 s, 1 GB |
| `ordinary` | The same | `hot` without a fault, and with fewer accounts. Its worst p99 is 1.8 s. | 100 s, 6 GB |

The other committees get one transfer in 10 or 20, which costs as much as all of them. That saves most of the time.

## The hot committee (`hot`)

| Options | Goodput in the cut, /s | Payer's unsettled, thousands | Neighbors' unsettled | Neighbors' median 10-60 s into the cut, s | Their p99 10-20 s after it, s | Payer's p99 40-50 s after it, s | Takeovers |
|---|---|---|---|---|---|---|---|
| `base` | 1697, 2403, 2808 | 108, 68, 17 | 0, 0, 0 | 4.6, 2.3, 2.0 | 2.3, 2.3, 2.8 | 2.8, 5.8, 1.7 | 2, 0, 2 |
| `keep_capacity` | 2166, 1963, 3622 | 76, 128, 32 | 20472, 466, 7702 | 9.4, 4.6, 4.0 | 21.3, 8.5, 1.6 | 1.5, 5.4, 1.5 | 1, 1, 2 |
| `no_moves` | 2170, 1920, 3004 | 91, 99, 7 | 0, 24849, 0 | 2.1, 5.3, 2.3 | 2.9, 26.0, 3.1 | 5.4, 1.5, 1.4 | 3, 3, 1 |
| `no_reopen` | 1732, 2378, 2887 | 105, 70, 17 | 0, 0, 0 | 4.2, 2.5, 2.0 | 2.9, 2.7, 2.8 | 8.9, 7.9, 1.5 | 2, 0, 2 |
| `no_reshuffle` | 2190, 2653, 2158 | 69, 93, 84 | 0, 0, 0 | 2.4, 1.9, 2.2 | 2.9, 2.5, 2.9 | 1.4, 99.0, 7.7 | 2, 1, 3 |
| `no_short_epochs` | 1833, 2412, 2808 | 99, 67, 17 | 0, 0, 0 | 3.4, 2.5, 2.0 | 2.5, 2.9, 2.8 | 6.4, 9.2, 1.7 | 1, 0, 2 |
| `no_votes` | 1857, 2486, 3233 | 103, 63, 0 | 0, 0, 0 | 3.7, 2.2, 2.1 | 3.0, 3.7, 3.4 | 3.8, 5.5, 2.6 | 1, 0, 2 |
| `stable_leader` | 1977, 2427, 2721 | 94, 78, 22 | 0, 0, 0 | 2.1, 1.9, 2.3 | 2.4, 2.2, 2.4 | 1.6, 4.1, 1.5 | 2, 1, 2 |
| `window` | 1644, 2295, 2680 | 105, 76, 21 | 4794, 0, 0 | 6.3, 1.9, 1.9 | 2.9, 2.3, 2.3 | 3.2, 8.1, 1.5 | 2, 1, 2 |
| `keep_capacity,heaviest_yields` | 2146, 2001, 3409 | 69, 116, 17 | 0, 0, 0 | 2.6, 3.5, 2.6 | 3.2, 4.6, 2.2 | 1.9, 8.8, 1.4 | 1, 2, 2 |

`random` shows how much the draw decides. With 13 fast members left, seed 2 settled everything within 3.7 s. With 9-10 left, seed 3 lost 147,546 of the payer's
transfers and 8,078 of its neighbors', and took until 50 s after the healing to be within 3 s. That matches the first real run.

| Option | Change |
|---|---|
| `no_votes`, `no_inclusion_votes` | Members vote only against a silent leader; or they do not vote for passed-over transfers. Both are upper bounds, and unsafe. |
| `busy_abstains` | A member whose latest block waited 500 ms for its CPU casts no such vote for 3 s |
| `no_reopen` | Nothing reopens a client's window |
| `stable_leader` | A working leader stays for the epoch |
| `no_reshuffle`, `no_short_epochs`, `no_moves`, `keep_capacity` | No epoch ends; none is shortened; no slot moves; no measured capacity falls |
| `window` | The leader also bounds its uncertified work by the proven rate times the target latency |
| `start_flight`, `no_floor` | That bound only until the first certificate, which then sets the limit alone; or a term starts at the proven rate |
| `refusal_decay`, `payer_first`, `heaviest_yields` | The three repairs of the client's shared flow. The last one is in the product. |

## A quorum that is far too slow (`slow`)

The slow members also lead, relay and serve clients here, so the capacity is about 1,100/s, below even the neighbors' load.

| Options | Goodput while slow, /s | Neighbors' unsettled | Takeovers |
|---|---|---|---|
| `base` | 753, 666, 1373, 686 | 30242, 20465, 15573, 43908 | 11, 14, 12, 13 |
| `no_floor` | 702, 573, 1340, 1090 | 10012, 24707, 3417, 24695 | 18, 13, 7, 9 |
| `no_inclusion_votes` | 1142, 1106, 1618, 1097 | 28736, 26996, 15071, 20708 | 5, 3, 5, 5 |
| `no_reopen` | 636, 824, 1645, 832 | 20598, 42475, 29035, 34083 | 11, 10, 4, 11 |
| `no_votes` | 1120, 1017, 913, 1031 | 18680, 26918, 25287, 10442 | 1, 2, 0, 0 |
| `refusal_decay` | 694, 629, 1445, 563 | 14750, 29421, 2652, 16926 | 12, 12, 6, 16 |
| `start_flight` | 716, 581, 1580, 767 | 26916, 37660, 12300, 31678 | 12, 15, 7, 9 |
| `window,no_floor,refusal_decay` | 742, 608, 862, 733 | 17645, 20854, 11063, 18069 | 14, 15, 14, 17 |
| `window` | 987, 495, 1391, 673 | 24361, 22088, 17423, 19260 | 7, 18, 4, 11 |
| `busy_abstains` | 1039, 792, 1455, 995 | 25981, 33527, 14256, 23849 | 2, 5, 4, 5 |
| `heaviest_yields` | 792, 443, 959, 636 | 16463, 23831, 10696, 17346 | 10, 17, 13, 13 |

A takeover abandons the uncertified blocks, which the slow members have already executed, and its successor starts at 4,096/s or more. The votes for passed-over transfers cause most of that:
the exemption for a saturated committee compares blocks with the *measured* capacity, which the committee no longer has.

| `overload` | Goodput, /s | Takeovers | p99 10-20 s after it, s (99 is unsettled) |
|---|---|---|---|
| `base` | 491, 436, 536, 336 | 11, 17, 10, 14 | 8.3, 30.2, 4.2, 28.0 |
| `refusal_decay` | 454, 436, 536, 369 | 18, 17, 13, 15 | 32.4, 29.3, 16.9, 99.0 |
| `busy_abstains` | 603, 631, 518, 656 | 8, 9, 8, 5 | 21.7, 26.3, 20.5, 6.6 |
| `no_votes` | 664, 409, 641, 698 | 0, 0, 0, 0 | 27.4, 19.2, 28.0, 99.0 |

So takeovers cost goodput, but are not why the latency stays high after an overload by many payers.

## The root at full size (`full`, one seed)

Only 3 of the 400 members were weak and not voting, and the quorum never needed them. The root still fell from 4 to 2.8-3.4 blocks/s during the cut, with `home` machines at up to their whole quota.
**It made only 1 block/s from 5 to 10 s after the healing**, while 96 members caught up; two runs of leaders timed out. The run ended there. [Two causes of such stalls](../bugs/bug-k15-root-stalls-in-a-cut.md) were found later.
The real run with the slowest root began on a network that had never had load, where weak machines may have kept their seats; its logs do not show that.

## What failed

- **A small root does not slow down.** Below 261 seats it has no check groups and exempts its slowest third, so the roots of `random` stayed at 3.2-4 blocks/s, but for 5 s in which one needed weak members. A root of 24 simply lost its quorum.
- **Weighted transfers distort a backlog.** In seed 1 of `random`, a committee with a weight of 20 stayed slow for 60 s after the healing. Its smallest full block then costs as much as 5,120
  transfers, so that is an artifact. It also affects the payments of `full`, which are therefore not reported.
- **Tuning the leader's controller.** `window`, `start_flight` and `no_floor` helped in some seeds and harmed in others.
- **Root members that never stop voting**, and **refusals that decay**: see the two bugs.

The simulator has no TCP reconnection after a partition, no intake gate, and free look-ups. Its cut-off machines are isolated from each other too.

## Design changes, ranked

1. **Give a hot committee a fast quorum, or cheaper transfers.** Nothing else changes the expiries or the payer's recovery. A `home` member pays 43 µs for each transfer. Either halve that, or let the assignment keep
   about 18 fast seats in a hot committee, so that 13 survive a cut of a quarter. The second is a rule change, and lets load steer the draw, so it needs the security analysis. Not tried.
2. **Judge saturation by the member's own CPU, and delete the exemption by measured capacity** (`isNearCapacity` in `ingress/inclusion.go`). If a quorum needs a saturated member, the others are no quorum and cannot end the term.
   `busy_abstains` gave 6-45% more goodput in `slow`, and a third of the takeovers. It is not in the product: it lowered no latency clearly, and a leader can fake that wait by sending blocks out of order. Count CPU time instead.
   [A later version](../decisions/saturated-members.md) is in the product, and the exemption stayed.
3. **Keep a working leader for the epoch** (`stable_leader`, a rule change; it deletes the rotation by time). It removes the restart of the controller in every term: the neighbors' median was 1.9-2.3 s against 2.0-4.6 s.
   The gain is largest with the short terms of these networks, 10 s, against 20 s in production.
4. **Shorten the return of a member.** It takes 7-20 s, because a member that is 60 s behind downloads a whole snapshot and then replays the blocks since it. Sending only the changed chunks would help. Not tried.
5. **Let the leader's refusals alone size a client's window.** The latency target of 1.25 s is below what a saturated committee can give, so a client with many payers still yields to another client's hot payer, and
   `overload` stays slow for 20 s and more. Deleting the target needs a replacement for the backlog's limit; `refusal_decay` alone made that worse.
6. **Find the root's stall after a healing**, with `full` and `--debug-log` traces on real processes.
7. Leave the short epochs, the slot moves, the measured capacities and the reopening of windows: none showed an effect here.
