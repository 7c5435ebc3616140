# One faulty member forked a reverted root by replaying its lost blocks

- **Found by** an independent tester (a model) of restores, who read it in [the fix for K1](bug-k1-rollback-forks.md). Shown in a simulation, not on real processes.
- **Symptom.** A quorum was reverted to snapshots. One faulty member sent each validator the lost blocks, ten a second, with certificates that omitted the
  recipient's signature. The root finalized a second chain in 6 of 6 runs. In three of them a holder was 300 ms away throughout.
- **Causes.** A member without a horizon signed a poll as "not blocked" 1.5 s after its start, and that result needs no head check. The replay then carried the members
  past their horizons. Each replayed block also ended the open checks, so the holder's reports arrived with old nonces and were dropped.
- **Fix.** Such a member signs as "not blocked" only once it has a notarized block whose timestamp is over 2 s after its start, which no lost block has. A report of a later
  block leads to a request for its proof, whatever its nonce.
- **A cheating fifth** could use the first rule to halt the root for good: while a restarted fifth abstains, it signs no poll and only nullify votes. No new block
  is notarized, but views advance, so nobody is blocked. A member therefore also signs as blocked after a run's duration (4 s) of views without a notarization.
- **Replaced.** The first rule failed for members whose clocks were behind by more than their downtime, so [a head check](bug-operator-20-abandoned-filler.md#fix) has replaced it.
- **Cost.** While over a third of the root is restarted or signs no poll, the restarted members catch up about 0.5 s later, or after those 4 s and a head check.
- **Tests.** `TestS6ReplayedBlocksCannotSkipTheHeadCheck`; its three cases with an unreachable holder fail without the first rule alone.
  `TestS6RestartedFifthCatchesUpWhileAFifthSignsNoPoll` fails in 5 of 10 cases without the rule on notarizations.

| Rejected on paper | Why |
|---|---|
| A member without a horizon never signs as "not blocked" | A fifth that votes but signs no poll would keep a restarted seventh from ever catching up. |
| A head check for every result | Each restart of one validator would make 17 leaders dial every validator. |
