# copied-lost-chain: a validator copied a lost chain and was never ready

Found by an independent tester (a model), in 2 of 20 wipes after a fork. [The first options](../decisions/restart-recheck.md#an-independent-testers-finds) were not built.

## Cause

From any block before a fork, both chains verify. A validator took whichever a peer sent first, and then behaved like the lost chain's holder: it kept its data and waited for its operator.
That also hit a validator with data from before the fork, and one that had copied only the lost transitions.

## Fix

A validator stores its head at each start as its *origin*, until it takes part in its chain again. Everything above the origin is a copy.
It leaves its chain on a newer final block of another chain **that descends from the origin**. A peer proves that descent with one ancestor proof.
It then moves its stores to `data/lost-chains/N`, and starts again in the same process, without blocks from the peer that delivered the lost head.

| Who could be moved | Why it is not |
|---|---|
| The holder of the lost chain | Its origin is a lost block, which the live chain lacks |
| A validator of the live chain, by a cheater, after reverted clocks have made the lost chain the newer | It has no origin while it runs. After a restart its origin is a live block, which the lost chain lacks. |

| Choice | Alternative, and why not |
|---|---|
| The origin decides | My first version moved only a directory that had started empty. It needed no new message, but left out a reverted validator that starts late, which is the likelier case. |
| The origin ends with a block from after the start, or with the head poll | Catching up is not enough: a longer lost chain has views above the live root's poll. |
| The vote log moves too | It can hold the lost chain's certificates. The epoch marker stays, so the validator counts as wiped, which S6 covers. |
| At most 8 copies, and none is deleted | Any of them may be the last record, if its source was wiped since. |
| Lost transitions beyond the head are cut from the log, without a restart | They are no record of payments. |

The chains can have different committees after the epoch of their fork, so the live head may not verify. Each header names the block that opened its epoch, so the validator asks for earlier closing blocks until one has its own opening.

## A validator that never restarts

One that was cut off from before the fork had no origin, and became a holder if a peer gave it the lost blocks. A block that arrives over 8 s late now makes the head before it the origin,
as a start does, until a block from after that arrival follows. My first version ended the origin with any block under 8 s old, but the last lost block can be younger.
The cost is one synced file for each such delay, at most every 8 s. `TestRunningValidatorThatCopiesALostChainLeavesIt` and `TestRunningHolderThatCopiesMoreOfALostChainKeepsItsData` show both sides.

A simulator seed found a bug in that change. After a failed write of the origin, the engine finalized the next block in the same event, and the validator announced it without its parent.
`commitBlock` now takes only the head's child (`TestBlockAfterAFailedCommitIsNotStored`).

## What remains

- Each cheater that wins the race for the first blocks costs one copy. After 8, the validator waits for its operator, as before.
- A running validator that gets the first lost block within 8 s has taken part in that chain, and is a holder.
- With reverted clocks, a copy is recognized only once the live chain's time has passed it. Until then a cheater can also make a validator with an origin before the fork leave its copy of the live chain.

## Tests

The expected-failure test could not pass with any fix. Its second chain had 3 of 5 members left, and a halted root waits for the head vote of the holder, which claims a later block (lead-4).
`TestWipedValidatorLeavesALostChainForAHaltedOne` keeps its set-up, and wipes the holder before it requires the catch-up. `TestValidatorWithEmptyOrOldDataRecoversBesideAHolderOfALostChain` requires it beside the running holder, with 9 validators.
100 further random shapes passed once (simulated): 60 with empty data before the origin was added, and 40 with old data.

`TestS25ValidatorThatCopiesALostChainKeepsItAndBecomesReady` shows both cases on real processes. Its first version failed 2 of 20 runs, because its last client read the holder while the lost head was still within `max_age`. That is a [stated limit](../decisions/fork-detection.md#limits), and the test now waits for it. It then passed 20 of 20 runs under load.
