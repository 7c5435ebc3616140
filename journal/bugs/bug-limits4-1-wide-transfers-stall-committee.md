# limits4-1: one payer's transfers with 256 small payments stalled its committee

**Found by** an independent tester (a model), on real processes. At 4-10 such transfers a second, other payers waited 14-32 s, and 14-24 honest terms ended by votes.

**Cause.** A payment below the account price to another shard needs a proof of its payee, so one such transfer has about 1 MB. The limits on its way counted transfers, blocks or seconds.
The tester named the leader's limits. Fixing only those left a p99 of 10-32 s (simulated): most of the bytes were proofs that members fetched and forwarded, and the leader then refused.

## Fix, and what each part gains

Simulated with two committees of desktops at 2.4 times the simulator's CPU costs, 200,000 accounts, 100 ordinary payments/s, and 8 wide transfers/s for 20 s.
These runs gave the simulator's links the transport's priorities. Without them, heartbeats wait behind blocks, which does not happen between processes.
Each row leaves one part out. The figures are the other payers' longest wait, and the terms that votes ended.

| Part left out | 2 x 6, seeds 1; 3 | 2 x 25, seed 1 |
|---|---|---|
| All (d197c9fd) | 16.4 s, 10; 12.0 s, 5 | 15.0 s, 10 |
| None | 2.2 s, 0; 1.9 s, 0 | 3.2 s, 0 |
| A member fetches one full witness ahead of the blocks for each payer (`proofWindows`) | 9.0 s, 4; 5.7 s, 3 | 10.9 s, 6 |
| Only one uncertified block has transfers above the weight of 256, and no term starts with one. Members do not blame a leader for that wait. (Only the leader's half was left out.) | 2.6 s, 0; 2.3 s, 0 | 5.1 s, 1 |
| A forward's timeout follows the bytes in flight. It was 500 ms, after which relays got copies. | 3.0 s, 0; 3.4 s, 0 | 5.1 s, 2 |
| After a block of 512 kB, the members' progress clock runs at half speed, and the limit for inclusion is tripled | 4.3 s, 1; 1.9 s, 0 | 3.1 s, 0 |
| A member's pause after a refusal follows the transfer's weight | 2.2 s, 0; 1.9 s, 0 | 3.1 s, 0 |
| A committee with under five relays gets a block as one compressed fragment, so a retransmission is a reminder. It was a whole copy for each member every 500 ms. | No change | No change |

The last two look useless here, and the pause was removed for a moment. With seeds 2-5 at 2 x 25, the longest waits were 2.8-3.4 s with it, and 3.4-7.2 s and two ended terms without.
The last part matters at 2 x 4: 1.6 s and no ended term, against 5.3 s and two.

**Measured** with the tester's script on 12 processes: the other payers waited at most 1.5-2.1 s in four runs, and no term ended by votes. d197c9fd had 20.9 s. Of 240 wide transfers, 151-170 settled during the run.
The control, with single payees, had 2.7 s. The first of those runs had a window that counted proofs.

## Tried and rejected

- **A window of 512 proofs** gave 4.0-5.6 s, and ended terms (simulated, before the changes to timeouts and pauses).
- **A window of 256 proofs of any size** left 572 of 100,000 small payments to existing accounts unsettled, at 5,000/s from one payer. It now counts 5 kB for a requested proof, and then the true size.
- **Charging a block's excess to the next blocks** was not built. It needs a correct rate limit, which one such block cannot prove, and members would take the wait for censorship.

## Cost

Simulated. The fix adds rules, and deletes none.

- Ordinary load, `mixed`, 2 x 25, 3,000/s, three seeds: the worst p99 is 1.06, 1.11 and 0.97 s, and was 1.06, 1.12 and 0.99 s. With a burst of 12,000/s it is 1.41, 1.52 and 1.28 s, and was 1.39, 1.38 and 1.26 s.
  The new build also has a change for roots with weak members.
- One payer's 5,000 small payments/s to existing accounts all settle, with a p99 of 13.8 s instead of 12.1 s. Its transfers with 32 new payees settle less often: 478 of 1,280 instead of 740, with no ended term instead of five.
- 3,000 small payments/s from many payers have a p99 of 1.3 s instead of 3.6 s.
- A faulty leader that fills blocks with 512 kB can be two to three times as slow before it loses its term. One that includes heavy transfers of its own can pass over those of others for its term.

## What remained after the first fix

- **Many payers** with wide transfers each have a window. With 20, the others waited up to 6.3 s, and three terms ended (simulated; 20.8 s and seven before). With 100 such payers in the same client as the others, 33 of 900 ordinary payments were still open 4 s after the load (`TestWideTransfersOfManyPayersDelayNoOtherPayer`, expected to fail).
- **A slow successor** can fall behind on such blocks, and lose its term: once in a run on `mixed`, with a wait of 4.8 s (simulated).
- **Inflated proofs.** The window learns a proof's size when it arrives. A payer that fills an inbox bucket can make its first 256 proofs far larger than 5 kB (by reading).
- **A transfer that no block can hold**, above the weight of 8,192, is `busy` until it expires (by reading). Sharing paths within a witness would end that, and needs a new encoding.

**Tests.** `TestWideTransfersOfOnePayerEndNoTerm` fails on d197c9fd. For the parts: `TestMemberFetchesOneFullWitnessOfAPayerAheadOfTheBlocks`, `TestHeavyTransferWaitsForTheCertificateOfThePreviousOne`,
`TestOnlyHeavyTransfersMayWaitBehindAHeavyOne`, `TestSlowBlocksAtMostDoubleADeadline` and `TestRetransmissionWithoutRelaysRepeatsNoPayload`.

## Second fix: many payers, other shapes, and oversized transfers

| Problem | Fix | Test |
|---|---|---|
| Many payers each had a window | A member has one window for all heavy witnesses, of which one payer can take only a part. That deletes the width classes and the pause by weight. | `TestWideTransfersOfManyPayersDelayNoOtherPayer`, no longer expected to fail |
| Transfers with 12 new payees stayed below the window's threshold | A payer's lighter transfers with several proofs have a window of their own | `TestLightTransfersOfOnePayerFillOnlyTheirOwnWindow` |
| Inflated proofs passed the window as small ones | A witness of over twice the requested size must pass it again | `TestInflatedProofsOfOnePayerStayWithinItsWindow` |
| A transfer above the weight of 8,192 was `busy` until it expired | Under version 5, it may take its block to 12,288: 12 kB for each of 256 payees. Larger ones need a filled inbox bucket (computed), and are `busy` until it empties. Not run on processes. | `TestS23BlockHoldsATransferWhoseProofsExceedItsWeightLimit` |

Simulated, with CPU costs times 2.4. Each cell is one run: the other payers' longest wait, and the takeovers under load. All but the first row charged 14 ns for a received byte instead of 48.

| Load | Before | After |
|---|---|---|
| 2 x 20, 40 payers, 20 transfers/s with 256 new payees, seeds 1; 2 | 12.9 s, 4; 8.9 s, 3 | 4.8 s, 1; 6.8 s, 2 |
| 2 x 25, the same, on desktops and racks; on `mixed` | Not run | 1.6 s, 0; 1.8 s, 0 |
| 2 x 25, one payer, 300/s with 12 new payees | 6.5 s, 1; 279,000 proofs fetched | 3.3 s, 1; 78,000 proofs |
| The same with 600/s and 6 payees | 3.0 s, 0 | Not run |
| The same with 1,800/s and 2 payees | Not run | 4.6 s, 0 |
| The same with 3,600/s and 1 payee, two seeds | Not run | 3.1 and 3.3 s, 0 |

A lone payer of wide transfers was slower for others in one run at 48 ns (4.7 s and a takeover, against 3.0 s and none), because smaller witnesses now share its window. At 14 ns, five such runs had 1.3-2.9 s.

**Still open.** A payer that floods a committee of desktops with narrow payments to new accounts can delay others by 4.6 s, or end a term. Members fetch each proof of absence twice, because the first is from before the request's arrival.

**Tried and rejected** (simulated, unless marked):

- A window for single proofs too: others waited 1.6-2.5 s, but one payer's 800 payments/s through one node waited up to 29 s (measured). That is limits6-2 again.
- Counting light witnesses only once they have arrived: 2.8-3.6 s, but almost as many proofs were fetched.
- Answering `pending` before the second fetch, so that clients send fewer copies: 5.0-5.6 s.
- Not counting the proofs of a transfer that the leader refuses against its client: no change in two runs.

Without the longer deadlines after a block of 512 kB, seven of eight pairs of runs had the same longest wait and takeovers, and none had more takeovers. They remain, because that was not run on processes.

## The narrow flood, with the client's new window

**Still open.** `TestNarrowFloodToNewAccountsDelaysNoOtherPayer` is its expected-failure test. All figures are simulated, with CPU costs times 2.4 and 48 ns for a received byte.

- On 2 x 25 desktops, 17 runs with 1 to 12 new payees in each transfer had no takeover. Other payers waited at most 1.7-3.9 s in 16 of them, and 4.7 s in one.
- On 2 x 12 `home` machines, 1,500 single payments/s gave 3.8-6.0 s. Eight of nine seeds exceeded 4 s and had a takeover. Without an account price, the same flood gave 2.6 and 3.1 s, and no takeover.
- Small payments to existing accounts do it too on those machines: 5.5 s and a takeover, in one run.

Each cell has the other payers' longest waits with 3,600 single payments/s on desktops. A star marks a takeover.

| Trial, not kept | Seeds | Before | After |
|---|---|---|---|
| For a payer with a recent proof of absence, wait for a new root block before the first fetch. That fetches 30-50% fewer proofs. | 1, 3 | 3.9; 3.7 s | 4.1*; 3.8 s |
| The same, and check the leader's refusals again before each fetch | 1, 3 | 3.9; 3.7 s | 3.2; 5.1 s |
| Halve the window to the leader after an acknowledgement that takes over 333 ms | 1, 3, 4 | 3.9; 3.7; 3.6 s | 2.7; 2.6; 2.8* s |
| Halve it only after 250 ms above the path's least delay, down to 128 kB | 1, 3-7 | 3.9; 3.7; 3.6; 3.0; 4.7; 3.0 s | 3.0*; 3.7; 4.1; 3.0; 3.1; 3.1 s |

So the double fetch is not the bottleneck. The third trial suggests that about a second is spent behind the flood's forwards on the way to the leader. On `home` machines it gave 3.3-4.2 s, and one takeover in four runs.
It was not kept, because it still misses both limits, and would hold every distant or busy leader's members at the least window (by reading).

The two takeovers on desktops whose logs were read for this table were in the payees' committee, at most 2 s from a reshuffle. Those of its members that move to the flooded shard may have full links then. That was not isolated.

## Built and undone: a window for single proofs that follows the blocks

**Cause.** Members fetched and forwarded a payer's single proofs as fast as it sent them. Those filled the links that carry the blocks, and every change of leader sent them all again.
A fixed window had capped a payer on an idle network (limits6-2).

**Fix.** A payer's single proofs get a window of 256 at each member, plus those that blocks took from that member in the last second. It doubles while blocks keep up, and otherwise follows their rate.

Simulated with CPU costs times 2.4 and epochs of 8 s. Each figure is the other payers' longest wait in one seed. The first row chose the design.

| Case | Before | After |
|---|---|---|
| 2 x 12 `home`, 1,500/s, seeds 1-3 | 7.7, 6.1, 6.5 s | 3.9, 4.3, 3.9 s |
| Seeds 5-9 | 5.7, 4.5, 5.6, 7.2, 5.3 s; 17 takeovers | 4.2, 4.4, 5.1, 5.6, 3.3 s; 9 takeovers |
| The five seeds of the expected-failure test | 3.8, 5.1, 4.1, 4.6, 6.5 s; 5 takeovers | 3.5, 3.8, **4.8**, 3.3, **6.0** s; 4 takeovers |
| 2 x 25 `desktop`, 3,600/s, seeds 1, 3 and 5-7 | 2.5, 4.4, 3.3, 4.0, 3.7 s | 2.7, 2.1, 2.1, 1.7, 1.8 s |

**Cost.** The flood settles 7-32% fewer transfers on desktops, and about a quarter more on `home` machines. A step of one payer's load waits for the window to grow.
Measured once each with the script of limits6-2, on 2 x 4 validators, the slowest payment took:

| Load | Before | After | p99 before, after |
|---|---|---|---|
| 800/s to new accounts, through one member | 2.3 s | 3.4 s | 2.0, 2.1 s |
| 1,500/s to existing accounts, through one member | 1.7 s | 3.0 s | 1.5, 1.6 s |
| 3,000/s to new accounts, through all members, until the payer's funds ran out after 28 s | 2.2 s | 5.5 s | |

**Tried and rejected**, on `home` machines with the first seeds:

| Trial | Result |
|---|---|
| A least window of 64 | 5.0, 4.4, 4.3 s |
| Refusing beyond the window before the signature check | 3.9, 4.3, 7.1, 4.8 s |
| At most 84 kB for a successor from each member, until it has the closing block | 3.6, 3.1, 4.2, 4.5 s, which is within the noise. Without the window: 5.6, 4.1, 5.8, 4.7 s. |

**Still open on `home` machines.** The traced waits of over 4 s had a takeover. A successor there receives and executes its predecessor's last blocks over a second late, and members vote against it.

**Why it was undone** (b4b2ae02 has the code). An independent tester (a model) paused one committee (late11-1). One payer's 256 requests for proofs from it then filled that payer's window, and its payments to a healthy shard waited
10.8-11.5 s instead of 2.7-3.7 s (measured). That breaks a promise in ordinary use, as does the step above, for a simulated gain under a flood that did not close the bug. The same script then measured 4.0 s. A window for each payee's shard would be 40 times as large for a flood.
Only captures with several proofs keep a growing window. By reading, a hung committee can fill that one and the window of light transfers in the same way, for up to 10 s.
