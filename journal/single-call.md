# The cost of a single call

## Problem

A payment by one `Submit` call should cost its entry node at most 200 us of CPU. [Earlier runs](admission.md) measured 213-630 us.
**The aim is still missed.**

## Profile

Measured once at 356a5ea: `bench --mode wallet --rate 4000` on 2 committees of 8, with CPU profiles of 6 s from all validators.
The 32-core machine had other work. The benchmark estimated 477 us.

| Goroutine | For each call | Of which |
|---|---|---|
| HTTP handler | 98 us | `Submit` 18 us, encoding the proofs 9 us of those; writes with their deadlines 5 us |
| HTTP/2 frame reader | 63 us | |
| HTTP/2 connection | 53 us | |
| HTTP/2 frame writer | 20 us | |

These sum to 234 us before signatures, forwarding, scheduling and garbage collection. Over 200 us of that is outside `Submit`, mostly
in `net/http` and Connect, so no change to our handler alone can meet the aim at this rate.

## Options

**Setting a write deadline only after a write has blocked** ([patch](single-call-lazy-deadline.patch) for 04980f5) saves two messages to
the connection's goroutine. Measured in three alternating runs of 5 s, with a load average of 140-150 from other work:

| Build | 2,000/s | 8,000/s |
|---|---|---|
| 04980f5 | 229, 416, 463 us | 224, 196, 241 us |
| With the patch, and one limiter type for rates and refusals | 330, 286, 507 us | 220, 198, 253 us |

Any gain is below the noise, and the patch adds a timer, so we rejected it. These figures are not comparable with those of an idle machine.

Caching encoded proofs could save at most 9 us, and larger initial stacks 3 us. Neither was built. Another HTTP/2 server, which
handles all frames of one read on one goroutine, is the remaining option. It was not built.
