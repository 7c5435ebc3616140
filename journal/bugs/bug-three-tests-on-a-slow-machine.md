# Three tests of real processes failed on a slower machine

**Found by** CI. All three had failed before under load. One had been changed for a cause that was only inferred, one had a new limit, and one had merely been run again. That was the mistake.

| Test | How it was reproduced | Cause | Change |
|---|---|---|---|
| `TestS6RunningChainShowsItsProofToARetiredKey` | Pause one of the three remaining validators for 12 s | That halts the root. Halted validators also serve blocks to unknown keys, so the reverted one learns that its keys are retired, and exits as documented. | The test accepts that exit with its message. A running chain that refuses the proof still gives neither result. |
| `TestS30RacingCapturesNeverExceedTheirHolds` | One core: 3 of 3 runs, and 2 of 2 with d197c9fd | A slot moves only after three windows above 200 transfers/s. The starved committee settled 100-245. | It no longer runs in parallel, like the other tests that need a hot shard. |
| `TestS27AddedValidatorsFormAFurtherCommittee` | One core, or three of a busy machine: 4 of 4 runs. d197c9fd's failed on one core too. | No slot freezes while a head is 600 ms old, around an epoch's end, or in a term's first 375 ms. With epochs of 1.5 s and a root at 6 blocks/s, a copied move waited 320 blocks and aborted. | Epochs of 5 s. The limit is still 60 epochs, so it is weaker in time. `TestS27ShardStartsRetiresAndStartsAgainUnderFaults` bounds the simulated time. |

The common trigger was CI's own schedule. On a slower machine, the simulations of the root and the shards were still using every core when about 30 clusters started at once.
`.ci/test` now runs the simulations first, and then the real-time tests with half as many at once. It also replaces Go's limit of 10 minutes for a package, of which `cmd/salvora` needed 6.5.

## Is the wait for a timely freeze a bug of the product?

- **Cheaters did not block it.** In the simulator, 6 of 30 validators delayed their blocks by 900 ms, or certificates, credits or staging by 600-960 ms. A sixth shard got its slots in 8 moves without an abort, as with no cheater (one seed each).
- **A slow network does.** No slot moves while some shard's head is always 1.5 s old. A freeze would then probably miss its 12 blocks too.
- **Tried.** The age of a head in root blocks, the unit of the freeze, instead of seconds. With three clusters on three busy cores it made 9 moves in 18 epochs, against 7 and 8. That is no clear gain, so it was dropped.
