# oversized-slot: a busy or large slot blocks a retirement (open)

A slot above 6 MiB cannot move, so its shard cannot retire, and exits wait. [Four designs](../decisions/committee-count.md) were rejected on paper. A design review (a model) proposed a fifth for the
slot whose size comes from replay records: refuse its transfers until those expire.

## Built and rejected: throttle the slot

In `bug-oversized-slot-throttle.patch`, a retiring shard with at most 256 slots answers `busy` for a slot whose replay records exceed 4.5 MiB. It needs no rule of validity.
Measured on 8 real validators and 4 shared cores, with one payer at 1,300 transfers/s and two exits after 70 s:

| Run | Retirement | Cost to that payer |
|---|---|---|
| 330 s | 175 slots were left | From the first refusal on, no transfer settled for the remaining 32 s |
| 560 s | It ended after about 400 s | 137,677 transfers expired in 160 s, and nothing settled for up to 50 s at a time |

So it works, but it turns a delay of exits into an outage of the network's largest payer, and of each account in its slot. It also gives no protection, because 73,000 holds block the same retirement and cost less.
Records expire in bursts, which causes the gaps. A limit for each block would smooth them, but the payer would still lose all that exceeds about 450 transfers/s (computed), and members would have to tell that refusal from censorship.

## What a fix needs

That payer adds 94 kB/s, and an import takes about 128 kB/s (computed), so a higher bound on the copy gains little. The replay records would have to stay behind, with a proof form that consults both shards until they expire.
That changes encodings, as does a copy of holds in parts.

**Test.** `TestOversizedSlotCanLeaveARetiringShard` is expected to fail.
