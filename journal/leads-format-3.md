# Untried leads in the fixes of format 3

Independent testers (models) and the fixes' authors read these in the code, or saw them once or twice. None has been examined further. [leads-root.md](leads-root.md) has those of the root chain.

| Part | Lead |
|---|---|
| Payouts | A payout that was terminated while it waited for the lock once counted 303 unsent rows as `unknown`, with exit code 1. |
| Payouts | An expiry that an earlier release has stored can pay twice after a repeated move, if the new move's files are missing ([operator-11](bug-operator-11-stale-expiry-without-files.md)). |
| Gateway | `GetHistory` directly after `Submit` could lag, as balances did in history-13. |
| Gateway | A hung disk holds back the answers of `Submit`, because their root height is synced first. |
| Gateway | A paused gateway could store very long block proofs. |
| TypeScript | `typescript-feed-falls-behind.py` needs most of a core for its feed. On a saturated machine the feed got 3-9 s of CPU time, and fell behind in 6 of 6 runs. |
| Audits | A failed pin request is not repeated, and only served chunks renew a pin. That can restart a download. |
| Reads | With 6 of 8 validators down, `balance` once timed out despite `--accept-frozen`. Probably no member of that shard ran. |
| Membership | In two runs on busy cores, founders' exits were not shown as complete within 120 s. |
| Membership | Without `bootstrap_urls`, `validator status` timed out once all founders had left, although its own node ran. |
| Archive | An exited validator that still ran twice answered `unavailable` for a block that others served. |
| Leaders | A flood of transfers with distinct ids got a leader with 0.15 cores voted out in one run. One block can also verify much of the queue if a flood has one admissible transfer in each batch. |
| Leaders | A censor could use the exemption for transfers that were inadmissible in the last 6 blocks. |
| Trust | After restarts beside false key dealers, some honest validators had a trust of 9,500. |
