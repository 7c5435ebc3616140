# load-3: Cheaters kept a new disk from copying its archive

A lead of an independent tester (a model) of the archive, reproduced in tests on the simulated clock.

**Symptom.** A validator with a new disk logged `the archive is complete` without its old blocks, after cheaters had reported
that no block precedes any epoch. It then reported that version to others. Replacing each disk in turn could so lose history.

| Cause | Fix |
|---|---|
| A poll ended once most peers had answered, even with nothing. One cheater then decided while the peers that knew the sets were slow. | A version needs a margin over the next one that the silent peers cannot close. |
| A fifth of the validators can be 40% of those with a peer address, and so half of a sample of 32. | A poll asks 32 more peers in each round, up to 256, until that margin is 17 higher. |
| In a network of 10, that fifth can be two of the four other validators with a peer address. | A relay also polls the outbound-only holders that stay connected to it. |

| Rejected | Reason |
|---|---|
| Require two or more reports | The last peer that knows a set could not pass it on, and two cheaters would do. |
| Copy the union of all versions | One cheater could fill `max_archive_mib` with other holders' blocks. |
| Refuse a tie | Honest peers differ in the head of the epoch in which they started, so a small network could wait for a day. |

**Cost.** Cheaters can make a poll up to eight times as large. If liars and silent peers together are half of it, the copy waits until
the silent ones answer or lose their seats, and a warning names them.

**Limit.** Nothing proves an old set. If cheaters outnumber all honest peers that still know it, as after most disks are lost at once, their
version wins. At 40% they win about one poll in 1,000 by chance (computed), which costs one of 16 copies.

**Tests.** `TestOnePeerDoesNotDecideAHolderSetWhileOthersAreSilent` and `TestFifthWithPeerAddressesDoesNotDecideAHolderSet`, with 10 and 200
validators, failed without the fix.
