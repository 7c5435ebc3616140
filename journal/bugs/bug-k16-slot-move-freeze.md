# K16: A slot move waits for every shard (open)

Known from `shifting-hot-spot`, in which 5 of 12 moves delayed their accounts by over 3 s.

**Cause.** Any shard may have an unfinished block that credits a moving account. So the move needs one final block from each shard
after the freeze (the fence), then the source's last credits, and then the destination's seal (S17).

**Attempt.** We traced 12 moves in the simulator, with 4 committees of 10, `mixed`, `wan` and 0.5% loss, to see whether a shorter deadline would do.
The fence took 3-4 root blocks and the whole freeze 6-10, against a deadline of 12.

| Option | Why not |
|---|---|
| A deadline of 8 root blocks, which leaves a payment 1 s of its 3 s | It would have aborted 5 of those 12 moves, on a healthy network. Their accounts would be frozen again for the next try. |
| Abort sooner if only the fence is late | It shortens only moves that fail anyway. One of the scenario's 12 was aborted. |
| Count a shard as fenced once its term has opened after the freeze. Built | The test's silent shard keeps its term, so the move still aborts. It would save only a successor's first block. |
| The root refuses a late header that credits the source, instead of waiting for it | That ends an honest, slow leader's term. The move must also wait until every shard has applied the source's credits. A source of 1,500 transfers/s sends each of 39 shards about 37 a second, so under the load that causes a move no shard is unrelated (computed). |
| No fence: the source forwards late credits | `settled`, reads and tokens would each need a rule for a split balance. [The first design](../decisions/slot-moves.md#options) was dropped for that. |

**Test.** `TestMoveDoesNotWaitForAnUnrelatedShard`, expected to fail.

**In the main job**, the hottest payer's slot has 68% of its shard, so the root moved its neighbors. A move of 1 MiB holds two slots, which is 0.6% of that shard's load.
On 1,000 processes that shard had two spikes of 4-5 s without any gap of its leaders, as payer and as payee; no log names the moves, so they are the inferred cause. Eight moves in
an epoch of 45 s delay about 0.3% of its payers' payments and 0.7% of its payees' (computed). Such minor moves now wait for the cooldown of 256 s. With epochs of 30 minutes that is seven instead of eight.

## Where the time goes

One simulated batch of three moves with the load of `hot-shard`, on 4 committees of 100 `mixed` machines at the measured CPU costs, with long terms. The slowest payment took 3.93 s against a median
of about 1.05 s. With committees of 15, the extra wait was 2.0-2.2 s in three seeds. Nothing was changed.

| Step | Time | Can it go? |
|---|---|---|
| The payment misses the last block before the freeze | 0.1-0.3 s | No |
| The fence: one final block of every shard | 4 root blocks, 1.0 s | Only with a rule for a split balance |
| The source applies the last credits | 3 root blocks, 0.75 s | The same |
| The destination's seal, from that block's copy | 1-2 root blocks, 0.25-0.5 s | It already overlaps the previous step |
| A payer's entry node routes the payment to the new owner | 0.3-0.5 s more than a payee's payment needs | By routing it at the fence, and back after an abort. Not tried. |

So the wait is two rounds of finality and one hop, and leaves 0.1 s of the limit for a slow host. `hot-shard` and `shifting-hot-spot` need 40 cores, and were not rerun here.
