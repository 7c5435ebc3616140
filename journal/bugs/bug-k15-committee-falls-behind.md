# K15: Payments expire when a committee falls behind (open)

Known from [committee-collapse.md](../experiments/committee-collapse.md) and [flood-fairness.md](../decisions/flood-fairness.md). All figures here are simulated, one run each.

**Reproduction.** One committee of 15, in which 12 members have little CPU, gets a step from no load, for 12 s.

| Their cores | Load | Seeds | Slowest payment | Expired |
|---|---|---|---|---|
| 0.12 | 3,000/s | 4 | 1.4-1.5 s | 0 |
| 0.12 | 5,000/s | 3 | 3.5-12.5 s | 0 |
| 0.03 | 2,000/s | 3 | 38-44 s | 11, 1,874 and 9,568 of 24,000 |

**Cause, in one traced run.** A member declines to lead only after its own votes were slow, so the step finds a slow leader. The
first votes against it came after 1 s, but its term lasted for several more. The next two terms also went to slow members, and a fast one led after 19 s.

**Attempts.** Two committees of 25 got 20,000/s of `retail` with `--internet`. The figure is the worst committee's p99.

| Build | Seed 1 | Seed 3 |
|---|---|---|
| Before the [bound on the queue](bug-k12-leader-queue.md) | Over 30 s | 26 s |
| With it | 3.7 s | 31 s |
| Also with a target latency that is one round shorter | 24 s | 26 s |

Neither prevents the collapse, and these runs are too few to rank them. Admitting only fast machines as leaders was
[rejected](../decisions/slow-leaders.md), because capacity can be faked. An expired payment is proven unpaid, and can be sent again.

A later attempt gave every term that members end to a leader with twice the capacity, not only that of a failed standby. In six seeds of
the test, 17,142 payments expired instead of 36,646, but some in every seed. It was not kept: faked capacity would then win those terms (K28).
No choice of leaders can pass that test. Its 2,500/s cost each member 0.055 cores, and its quorum has 0.03.

**Since [flow control](../decisions/flow-control.md).** A committee near its capacity no longer collapses, and one payer's burst of 18,000/s for 10 s on 2 x 25 `mixed` validators
expired nothing, with a p99 of 1.42-1.46 s for the other payers (three seeds). What remains is a load that the quorum cannot execute within the validity: the test
settles 18,645 of its 30,000 payments.

**Test.** `TestOverloadOfFourTimesTheCapacityCausesNoCollapse`; `TestCommitteeThatFallsBehindLetsNoPaymentExpire`, expected to fail.

**With blocks of 256.** Even then, certificates of that test took 4-5 s. A third of the slow members' CPU went to receiving messages, and up to a quarter to clients, who resent each transfer
about four times. A start at the measured capacity made it worse: 13,700-19,300 expired in six seeds, instead of 11,400-17,400 in four. A member would have to put its votes before its clients.
