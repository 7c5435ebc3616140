# A late successor displaced its own blocks

**Found** in the logs of [1,000 processes](../experiments/limits-of-version-5.md), in the epoch switch that gave the hot committee a p99 of 10 s without any fault. d197c9fd has the same code.

**How it showed.** The new leader was a second late, on a host that lost half of its time. Members blame the closing term until the root has its last block, so they ended that term.
The leader proposed height 650 at 35.57 s, got their `Takeover` at 35.88 s, and proposed height 650 again at 35.96 s. The root recorded the first of the two. The leader learned that at 38.7 s, and its blocks of 2.8 s were lost.

**Cause.** On a `Takeover`, a successor ended its attempt at once unless it had a certificate for the closing block. Members send it their votes on that block only with their timeout votes, or when they get the same `Takeover`.
So it started a second attempt on the same parent, and then submitted the certificate of the first.

**Fix.** The attempt continues during the wait for those votes that a new attempt already had, and ends only if the closing block then has no certificate.

**Test.** `TestL4TakeoverDropsNoBlockAfterACertifiedClosingBlock` shows the two attempts without the fix. The gain was not measured on 1,000 processes.

## The other suspects

Counted in the logs of the same 285 s without a fault (measured):

| Commit | Terms that votes ended, if the leader downloaded another shard | If it did not |
|---|---|---|
| af609130 | 6 of 108 | 16 of 354 |
| d197c9fd | 9 of 206 | 19 of 856 |

- **A leader's download** explains few takeovers, so movers still lead. Most of the replaced leaders have IDs in three narrow ranges, which suggests their hosts.
- **Version 5 replaces no more leaders** than d197c9fd. Its worse p99 is this one switch.
- **A leader that keeps its seat could lead the next epoch too.** That was not built: a committee is found slow only by the probes of two leaders, so its repair would wait for up to three more epochs.
- **A successor that is a second late is still replaced.** The outgoing leader cannot wait for it, because its next block must close the term once the handover is due.
