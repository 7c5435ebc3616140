# The age of a read

**Problem (N31).** A valid proof can be old. Format 3 refused a root block over 10 s old, with two exceptions: the root advances at the speed of the
local clock, or a third of the root confirms a halt. Each exception was an attack: a replay delayed by up to 90 s, and a false halt by a cheating fifth with a cut-off 14%.
[The earlier entry](../bugs/bug-n31-frozen-epoch.md) shows that each has a twin run with the same messages that the exception was meant to answer.

## Options

| Option | Oldest answer that cheaters can cause | Cost |
|---|---|---|
| Keep the exceptions, with other thresholds | 100 s, or unbounded in a false halt | A survey of 8 to 72 nodes in each new client |
| Challenge a root quorum with a nonce | None, with any clock | 401 signatures for each read. Not built. |
| **Trust the reader's clock, with no exception** | `max_age` plus the clock's error | A halt and a wrong clock need `--max-age` |

The survey, the progress check and the halt confirmation are gone from both clients.

## Decisions within it

- **A stalled shard under a fresh root is current.** The root's heads are the whole final state, so no later balance exists. Judging by the shard's time would refuse a right answer, and would let one
  stalled committee stop every audit. A committed credit that the shard has not taken is the job of tokens.
- **A block from the future is stale too.** Format 3 corrected a clock that was behind. With a clock that is an hour behind, a node that froze 50 minutes ago would pass. One honest answer proves the clock wrong, so the read ends at once.
- **When a stale read ends.** My first version retried until the context ended. `Pay` with a clock that was ahead and no deadline then hung the test suite. A fixed time limit would turn every restart of the root into errors.
  A read now waits while the root stands still, and ends once the root has advanced and is still stale. That rule can only cause an error, never an answer.
  Its first form let two liars end a waiting read, one with a frozen block and one with a delayed one. It no longer applies while any node has proved a recent block.
- **A large `max_age` must not stick to a frozen node.** A gateway has no limit, because it serves history during a halt. Without the survey it would have followed a cut-off validator for ever. So a read takes an answer over 10 s old only after three such answers, and prefers the newest.
- **Signing follows block time,** advanced by the monotonic clock. A delayed block could set that estimate back, and so block signing for 10 s; a fork test found this. Only a recent block lowers it now.
- **`status` prints a stale view before it fails,** because that view names the cause of a halt.

## What it costs

- A new client takes the first answer within `max_age`, where the survey took the newest of 8. A script that reads in another process right after a payment needs the payment's tokens.
- `salvora balance` on 8 local validators, measured 15 times each: 27 ms at the median before, and 18 ms now. With `--after`, which now also checks the token's ancestry, 28 and 20 ms.
- With a clock that is over 10 s wrong, a client pays nothing until its user corrects the clock or raises `max_age`.

An error with a `bigint` property made Playwright's `evaluate` resolve instead of reject, so the browser test of a wrong clock seemed to pay. `StaleError` now holds only numbers, which loggers can serialize too.
