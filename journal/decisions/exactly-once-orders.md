# Exactly-once orders without local state

## The problem

Two known issues paid twice. K3: a payer that lost its record files repeated a command, and signed a new random id. K5: a program reused its own id
after the replay table had pruned it. Replicas of the record and dated ids made both rarer, but a client could not close them, because the
ledger proved nothing about a key after two minutes. Format 4 adds a debit count to each account and an index to each debit. This entry is about the
client's rule on top of that; [pay-by-key.md](pay-by-key.md) is about the command.

## The rule

A transfer with anchor `A` executes in `[A, A + W]`, and an execution at `t` leaves a replay record until after `t + W`. So a signature is safe exactly if the key
**has not executed before `A`**. Executions at `A` or later, also those that have not happened yet, are the ledger's job.

The first design always signed with `A = T`, the time of the account proof, and so needed every one of its `n` debits. That fails a busy payer: its own transfers execute
before their receipts arrive, so each new proof has a gap, and so does each payment of another process. The client now keeps *spans* of known indexes with a time at each end.
A debit `i` at time `t` is the span `(i - 1, t)..(i, t)`. An account proof is the empty span `(n, T)`, and so is the position of a scan. Spans merge, and the anchor is the end
of the last span that starts early enough. Three special cases disappeared with that:

| Case | As spans |
|---|---|
| Own transfers in flight | The anchor stays at the previous proof, for up to 40 s, with no download |
| An order of the last seconds | No span is needed: the anchor is the order's earliest time |
| A damaged journal | Each entry is true by itself, so any subset in any order is a valid set of spans |

## The margin between a creation time and block time

My first guess was a constant: block time is the root's timestamp, voters allow it to lead their clocks by 2 s, and a shard trails the root by a round or two. That is wrong.
Nothing bounds how far block time *trails*. After a halt of an hour, a shard executes a fresh transfer against the root block from before the halt, so the debit of an order
that was created a second ago is an hour old. A later run would take it as the debit "before the creation" and stop there. No margin covers every halt, and the model pays twice on this path.

So the signer makes the bound. It signs only if its clock is at most 15 s after `T`. Whatever it signs after that proof executes at `T` or later, whatever the anchor, so no execution is more than
15 s before the signer's clock. Another 15 s allow for a creation time from a different clock, which gives the margin of 30 s.

- If every run states the same creation time, no clock is assumed at all. A run refuses a time over 5 s after its own clock and block time, so `T` is at most 20 s before it.
- If the first run stated none, the later statement must be true within 15 s, by the first run's clock. Nothing can check that.
- The local clock only ever refuses. The price is that nothing is signed while the payer's shard is over 15 s behind; such a transfer would have waited anyway.

I first put the bound on the anchor instead of on `T`. That forbids the low anchor with which a recent order needs no debit.

## A new genesis

The recent order's low anchor relies on replay records, and a new genesis carries none. The model pays twice if an anchor may precede the genesis, so none does, and the checkpoint
now has the genesis time for the TypeScript client. Carrying the records would also work, but their body hashes are of the old network, so each repetition would look like a conflict.

## Sources of debits

| Option | Result |
|---|---|
| A journal with proofs | Not built. It needs kilobytes for each block, and the committees of every past epoch to read it. |
| A journal that is trusted | One flipped bit in an id hides a payment, and a copy from another payer hides all of them |
| A journal with a MAC from the payer's key (chosen) | 182 bytes for a debit with one payment. Whoever can forge it can also sign transfers. |
| Only gateways, as first planned | A payer that is killed between a commit and its journal write could never pay by name again on a network without one |
| Also the archive (chosen) | It downloads the shard's blocks back to the oldest missing debit: about 22 GB a day at 1,500 transfers/s (extrapolated) |

A journal names its newest root block. After a revert, the live chain gives its indexes to other transfers, so it would hide them; the payer stops with `forked`.

The scan must know which shard owned the payer. It follows the proof's shard back to the slot version since which that has owned the slot, then any shard whose blocks have a payer of the same slot,
and otherwise reads all shards in order of time. My first version had two faults, which I found by rereading it. It took a stalled former owner's last blocks as evidence for the time after them, and it could seek the same
time for ever. A test with 2,000 random archives now fails on the first.

## Conflicts

A `conflict` has only the other body's hash and anchor. The client rebuilds that body with each charge that a client can choose. A hash that differs proves no edit, because a raw
signer may choose any charge, so only then does it download the debit.

Three processes with one payout took up to three times as long as one. A process that trails needs a state proof for each row in flight, and a node gives one client 250 a second. Now a conflict starts a download, and a
found debit cancels its submission. The slowest of three processes with 30,000 orders, started 0.7 s apart, in alternating runs (measured):

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Download only | 11.7 s | 8.0 s | 8.0 s |
| Download and cancellation | 5.0 s | 4.9 s | 5.7 s |

The TypeScript client has neither. It is too slow to reach that limit.

## The model

`internal/lab/ordermodel` runs the product's rule against a model ledger, in ticks of 15 s. It has one order, one other debit, rejections, any stale proof, any subset of the debits, any true creation time, and either
a slot move (1,340,138 states) or a new genesis (2,030,621). None executes the order twice. Each of 14 mutations pays twice. It has no second move, and its slot move is atomic.

One mutation that I expected to fail passed at first: signing with `A = T` for an order of the last 40 s. The ticks round that to 30 s, where a record still lasts one second longer than
the window. It now uses two minutes. So the model says nothing about the last 15 s of any constant; the shared cases in `internal/core/orders/testdata` fix the exact limits.

## Cost

Measured once each, with 8 validators, 2 shards, a gateway and the client together on 4 cores of a shared machine. The times include the start of the process.

| Case | Go | TypeScript |
|---|---|---|
| One order of a payer without debits, until settled | 0.23 s | 1.7 s |
| New orders, until settled | 100,000 in 11.2 s | 2,000 in 51 s, with the profiler |
| Their repetition from a journal; a gateway; the archive | 1.8 s; 2.4 s; 1.9 s | 2.8 s; 4.2 s with the profiler; 3.1 s |
| One repeated order, with a journal of 100,000 debits | 0.44 s | |
| 10,000 new orders below the account price, to distinct payees | 5.0 s | |

An order costs one account proof more than a transfer, and a payment below the account price one more for each payee. Of TypeScript's 51 s, 30 s verify root certificates, as for any transfer of that client.

Open: a `Payer` keeps every debit that it has learned in memory, and reads its whole journal at the start. Neither is bounded.

## On real processes

`FULL_SIZE=1 node --test sdk/typescript/test/orders.test.js` runs 1,000 orders for each client from three processes. Each is killed four times, and its journal is deleted, rolled back or torn. The payer's slot moves,
and the orders are repeated after their replay records are pruned. Every order had one debit index in all runs, and the payee got the exact sum. Behind a gateway that dropped a group from each page, with no archive,
the affected orders were `unchecked`, and none was paid again.

The test's first way to cause the slot move was unreliable. It loaded the payer and one other account equally, and in the second run only the other accounts moved. With five times the load on the other account nothing moved,
because the planner leaves a shard in which one slot has over 75%. The test now makes the payer the hottest of four accounts, and fails if its load ends without the move.
