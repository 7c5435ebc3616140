# Scenarios that failed on the second design

All figures are measured, on virtual machines of 8 AMD EPYC cores, with one run each unless a count is given. The runs span
356a5ea to e5d78fc, so other changes lie between each pair of them.

## Slow leaders measured themselves

`slow-links` failed 3 of 8 runs, with a p99 of 7.6, 7.9 and 41 s. In each, one committee's quorum capacity was 117-147 kB/s
when the load began, which is the speed of the throttled links. A probe measures the slower of the member and the leader. If most of
a committee's first leaders are slow, all its members get the same low median, and slow machines keep leading.

| Option | Result |
|---|---|
| The upper quartile instead of the median | Not built: liars lead up to 40% of the terms, and could make slow machines lead. |
| A leader withholds a report that is far below the scores | Not built: the first epoch has no scores. |
| **Scores omit a leader whose upper quartile is under a quarter of the reference leader's** | 12 of 12 runs met the latency limit, with a p99 of 0.6-1.5 s. |

One of those 12 failed `min_reshuffles`: an epoch of 10 s was still open after 42 s, while payments had a p99 of 0.6 s. The probable
cause is a next committee with at least 10 throttled members in 20 seats. No quorum of it can download the state under load, and
nothing draws it again. We did not confirm or fix that.

A new network of 8 x 25 with `mixed` and `wan` has no scores at all. At 8,000/s from its first epoch, the worst committee's p99 was
2.87 and 2.93 s for two seeds.

## Weak machines equivocated without a penalty

A copy of `sleeper-strike` with 200 validators, `mixed` and `wan` left one of 34 offenders unpenalized after 36 s. A second run
logged each first offense. The three `weak` offenders sent their conflicting root votes 1.4 to 10 s after the proposal, and
collectors compared only the last four views. They now keep each member's own last eight votes, also across an epoch change.

The next run failed because an attacker did not answer the request for its offense time. The runner now reads that time from
the attacker's log. Its first version read no attacker's log and passed, so a run without an offense now fails.
With a load of 80 s, the longest penalty delay was then 1.4 s.

## A root leader equivocated without a penalty

`sleeper-strike` with 1,000 validators, `mixed` and `wan` penalized 102 of 103 offenders. The other had signed two root proposals
near an epoch change, and was in view 17 a second later. Only its own log was kept, so the cause in that run is unconfirmed.
Tests in `rootengine/conflicts_test.go` reproduced two faults that fit it:

1. No honest member received both proposals, and none forwarded one, so detection depended on the colluders' unmodified cores.
   A member now sends the signature of a proposal that is not adopted to the next four leaders. A fault-free view sends nothing more.
2. Members compared only the last four views, and a nullification skips up to 16. They now keep the last 64 proposals' signatures.

The comparison still ends with the epoch, which also fits the log. **The scenario was not run again.**

## A stalled committee delayed a client's other payments

In `slow-hot-committee-genesis`, payments between the two healthy committees had a p99 of 24.7 s, while their leaders built empty
blocks. `slow-hot-committee` had 5.7 s. One client sends all payments, and it had three faults:

1. Payments to the stalled committee shared a window with the others, so their backlog reached the healthy leaders at once. With
   a window of their own, the two scenarios had 5.3 and 6.1 s.
2. A stalled shard moved its backlog to any entry node with a recent proof. Those are the active members of the healthy shards.
3. Each payer that was refused as over its share cost one scan of all transfers in flight. A slow committee refuses thousands.
   The tracker made one flush in 3 to 4 s instead of over 40 a second. We inferred this cause from the code, without a profile.

Read tokens, HTTP/2 stream limits and the API's refusal limiter were wrong guesses. With all three fixed, `slow-hot-committee`
passed on six machines and one for the load; its failing runs had four or five in all.

**`slow-hot-committee-genesis` still fails**, with 9.4 s on four machines and 6.2 s on one shared machine of 32 cores. On the four, the
delay came while the repaired committee drained, and the load generator itself was up to 1.1 s late. The credit backlog also reached
26,413 and 24,818, against a limit of 16,384. The protocol's own bound, `MaxCreditBacklog`, is 131,072.

## A credit window for slow committees (changes L3)

A destination refuses credits only once one is 4 s old, and until then sources debit resent payments at their own rate.
The sources of a `slow` committee now share a window of 8,192 unsettled credits, which each can exceed by one block. It is a rule of admission, not of validity.
In `TestUnboundedGrowthBurstOfPaymentsToASlowCommittee`, the backlog fell from 30,720 to 9,216 (simulated). **The scenario was not run again.**
Its peak may have come after the repair, when the window lasts at most 6 s more, so it may still fail.

No block shows whether the window was full when a leader refused a transfer. Members therefore do not judge the omission of payments to a slow
committee. Without that, they excluded the leader in `TestL3OmittedPaymentToASlowCommitteeIsNoFault`.

The costs:

- A faulty source leader can omit payments to a slow committee for its term.
- Two lying leaders in a row, or a network's first one, make their committee `slow` until an honest leader reports. With 40 shards, each source then has a window of 210 credits.
- A committee that was silent for over 9 s has the window for up to 6 s (computed). One that was silent for 3 s has none.
- A member checks a transfer's signature before it refuses it for a full window.

| Rejected on paper | Reason |
|---|---|
| One count for all committees | A healthy payee at 9,000/s has 27,000 credits after a failure of 3 s. |
| A window only after persistent lag | The window ends the lag, so the bursts would return every few seconds. |
| Counting the credits of the block being built | `Build` would exclude them in bulk, and members would take the small block for censorship of other payers. |

## Restart with a large state

`kill-all-large-state` resumed after 6.2 s, mostly spent executing blocks again. Trie partitions are independent, so a block
that changes at least 384 of them now uses several cores. On four machines, payments then resumed after 4.4 s. The old code did not
run on those machines, so the change's own gain is unknown. More frequent checkpoints were rejected: a paced write already takes a
third to a half of an epoch.

## The soak and the block archive

The archive grew by 2.0 MiB a minute on the mean validator, beside 35 MiB of other files. It fills for a day by design, so no
hour could meet `max_growth` on the whole directory. The other files keep that check. The archive's growth must not accelerate, and
its size must stay within `max_archive_mib`, both by the same ratio. 

One hour at 356a5ea, with 120 reshuffles and no expiry, failed only the old disk check, by a factor of 1.74. Resident memory grew by 1.02,
and goroutines, files and sockets by at most that. Separate samples of the other files gave 0.98, and the archive's rate did not change.

## Too few machines

`slow-population` collapsed on four machines, where validators used 25 of 32 cores on average, light phase included. On seven it
passed with a p99 of 0.75 s.
