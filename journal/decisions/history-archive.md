# History that outlives an outage

## Problem

Validators kept blocks back to their second newest checkpoint, and outcomes for about a minute after `valid_until`.
At b4ee068, a gateway that was down for 3 minutes lost those payments for good, and `/ready` passed. A `pay` that was
rerun after 5 minutes ended `unknown`, and an 11-minute-old proof was refused. One flipped bit in the gateway's
database was a panic.

## Decisions

**Sixteen holders per committee, drawn first from the members that accept connections.** If half of the validators accept
none and the faulty fifth all do, 40% of the candidates are faulty. All 16 are with probability below 4e-7 (computed).
A small committee has too few such members, so its others hold too and stay connected to six relays. The alternative was to copy
segments to validators outside the committee. It was not built: it sends the block stream again to each of them, while a
relay carries only what somebody asks for.

**One immutable file per segment of about 32 blocks or 0.5 MB, with its range in the name.** A restart lists a directory. The
append-only log would replay 4 GB. There is no timer, so an idle shard writes as seldom as it makes 32 blocks. What a
power loss takes from memory is still in the shard's block store. At a handover that store is discarded, so the next
holders repeat the last 44 blocks.

**Any validator fetches, and only the client verifies.** Clients dial only the URLs of their genesis and options, so they cannot
reach a holder that joined later. Every validator records the holders from the root chain, and refers peers that lack the record.

**Downloads run backwards.** A block's child proves it by hash. A gateway therefore follows the head at once and fills what lies
below, and one mechanism serves an outage, an empty store and a damaged one. A read that reaches a gap waits while the
gap is being filled. It gets `pruned`, with a cursor to skip the gap, only after every source has failed twice.

**A late outcome comes from the blocks of the validity period.** That is up to 120 s of one shard: about 34 MB at 1,500 transfers/s
(computed), shared by all transfers of that time. A paid transfer needs only the blocks back to its own. The `pruned` proof names the
payer's shard at one slot version. If the period has other versions, a transfer from the same slot shows that the shard
owned it then. Without one, all shards are searched. A time of acquisition in the slot record would avoid that search,
at the cost of a state format change.

**A damaged gateway database is renamed, and its intact blocks are copied.** Starting empty would lose whatever is older than the archive.

## Retired committees (S10)

A root committee used to count for 4 epochs. It still proves balances, heads and open transfers only for that long in the Go
client, and statuses in the TypeScript client. For past blocks it now counts for 25 hours of root time, and only up to the height and time
of the block that closed its epoch.

The assumption is that no root quorum's keys are taken over within 25 hours of its retirement. A wallet that was away for a day
makes it already, because each of those committees could have forged the transition to its successor. For a client that followed them
live, it is new, and its failure is contained. A retired quorum cannot change the verified transitions, and so not the present. It cannot
change a gateway's history, which is linked by hashes to a current header. It could forge an old payment proof, or, through a faulty
holder, the newest segment of a validity period. `TestS10RetiredCommitteeProvesOnlyItsOwnEpochForADay` checks the limits.

Two designs need no such assumption. Both were only computed:

| Design | Cost |
|---|---|
| Follow parent hashes from the current head | 690,000 headers, about 300 MB, for a day of 125 ms blocks |
| Two skip links in each shard header | About 100 kB per look-up, but 64 more bytes in every header that every validator receives. An offline proof still needs its committee. |

## Wrong guesses

- A query by time first needed one segment with blocks on both sides of that time. About one block time in 32 fell between two segments and was
  never found. A segment now carries its parent's header.
- Pebble's `Get` returns an empty value and no error for a damaged blob file. The error comes from `Close`. The test that flips a bit in each file found it.

## Results

Each is one run, on a busy 32-core machine.

| Run | Result |
|---|---|
| `history-outage.py` at 9c852dd: 40 processes, 2 committees, 100 transfers/s, 33 reshuffles. Four validators corrupt every segment, and four are killed before the download. | Measured: a gateway that was down for 15 minutes was ready after 26 s, and an empty one after 28 s. For 20 of the 200 accounts, all 20,566 entries equal those of a gateway that stayed up, and sum to the balances. |
| 12 processes, all killed once. 20,000 pruned transfers are submitted again; a tenth had never been sent. | Measured: 18,000 settled and 2,000 expired, in 1.2 s. One look-up alone took 67 ms. |
| An idle holder, with 2 shards | Measured: one file of 9.3 kB every 22 s. Extrapolated: 37 MB a day before filesystem overhead. |
| A day of 30-minute epochs with 600 root seats | Computed from the encoding: 2.8 MB of transitions |

## Open

- A shard's segments are downloaded one after the other. At the measured pace, a day takes about 45 minutes (extrapolated), and longer under full load.
- A holder sends at most 1 MB/s to peers, and half of that to one. Two faulty validators per holder can use that up. Look-ups through peers then
  end `pruned`, and only a call to a holder's own API works.
