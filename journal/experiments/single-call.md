# The cost of a single call

## Problem

A payment by one `Submit` call should cost its entry node at most 200 us of CPU. [Earlier runs](../decisions/admission.md) measured 213-630 us.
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

## A second attempt

Measured once each at 3,000 calls/s on 2 committees of 4, on 4 cores of a busy machine. The figure is the CPU time of all validators for each call, less that of the same load in batches.

| Build | For each call |
|---|---|
| 7f7894a | 220 us |
| No second goroutine or context for a call, and deadlines only after a timeout | 190 us |
| And each connection reads only every 10 ms (rejected: it delays every call) | 165 us |
| And HTTP/1.1 instead (rejected) | 240 us |

The profile is flat, and mostly cache misses: 65 us in the handler's goroutine, 33 in the connection's, 33 in the frame reader, 16 in writes, 25 in the scheduler
and 16 in the collector. **Half of the earlier cost is not reached.** A server of our own on `x/net/http2`'s framer, without a goroutine for each call, would need about 100 us
(estimated from those parts). We did not build it: every public call would depend on our own flow control and defenses against frame floods, for a gain only
where thousands of single calls share a connection. Such a caller can use `SubmitBatch`, which costs about a tenth.

A third profile, at 6769c8d2 with the same load, gave about 160 us, all of it in the goroutines of the HTTP server: 80 in the handler's (19 in `Submit`), 35 in the connection's,
23 in the frame reader and 20 in writes. Nothing was changed.
