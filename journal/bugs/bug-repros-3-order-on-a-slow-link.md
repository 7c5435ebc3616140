# repros-3: `pay` was four times as slow on a slow link (partly open)

Two of [the reproduction scripts of earlier testers](../experiments/old-reproductions.md) were right, but took far longer than on eb550a5. Each figure is one run on shared cores.

| Script | eb550a5 | Before | After |
|---|---|---|---|
| `slow-link-never-settles.sh`: one payment, with a round trip of 3.2 s and a limit of 70 s | 15 s | 62 s | 42 s |
| `default-record-deleted-during-resume.sh`: the whole script, with 0.5 s for each chunk in each direction | 3 s | 58 s | 31 s |

**Cause.** Goroutine dumps showed three account reads in a row, and more for a repetition. A proof was reused for 1 s from the *start* of its read, so never on such a link.

**Fix.** Both clients count that second from the proof's arrival. No safety rule depends on it: the anchor and `IsProofRecent` use the proof's block time.

**What remains.** A read of a later root block needs a second call for its ancestry. The first read starts at the shortest timeout, and so fails once or twice on such a link. `pay` reads the account once for its generated name and once for the order.
A repetition also downloads its debit and waits for settlement, where format 3 read its record.

**Test.** `TestOrderNeedsOneAccountProofOnASlowLink` fails without the fix. It covers Go only.

**Second fix.** Once even the Go client's fastest read has exceeded a read's timeout, that starts at twice the fastest read, within the usual doublings. A slow node cannot raise that minimum. The first script then took 31 s instead of 42 s (measured, one run each). `TestReadTimeoutFollowsTheFastestRead` fails without it.
