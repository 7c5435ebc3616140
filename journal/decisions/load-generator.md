# Load generator

## Problem

The headline figure is the worst committee's p99 at up to 60,000 transfers per second. The generator must not
be the limit, must not hide a stall, and must not report a rate for a run in which the ledger was wrong.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When latency starts | At the scheduled time | At the actual send: a stall that also delays the sender would vanish |
| When to sign | Batches of 512 on all cores, at most two batches ahead on each | Everything before the run: `valid_until` is signed, so the start time would have to be guessed, and memory grows with the run |
| Percentiles | Exact, by quickselect over all samples | Histograms: the replay check keeps one outcome for each row anyway |
| Zipf with s below 1 | Rejection-inversion and an affine permutation, in constant memory | `rand.Zipf` needs s above 1. A cumulative table takes 240 MB for 30 million accounts (computed). |
| Replay with unknown outcomes | A range of balances for each affected account | Skipping the check would lose it in exactly the runs with faults |
| Freshness of the first audit | The heads that a third of the validators report | Any node's heads: a lagging node would omit the end of the previous run. The highest report: one false height would block the audit. |

Only the chosen options were built.

## Measured

One run on a shared 32-core virtual machine with other work on it, over loopback: 8 validators in 4 committees,
200,000 accounts, `retail` at 60,000 transfers per second for 8 s, with `--history`. Committees of two test the
generator, not the ledger.

All 480,000 transfers settled, with a p99 of 1.33 s. The generator used 54 CPU seconds, or 113 microseconds for
each transfer, including account derivation, proofs, both audits and 260 MB of history.

## Ten minutes at 90,000 a second

At that cost, 90,000 transfers/s need 10 cores. We made one process cheaper, instead of splitting a run among machines.

| Change | Measured |
|---|---|
| Development keys are public, so they use a 5.4 MiB table with variable-time lookups and shared inversions. The signatures are those of RFC 8032 | 8.4 µs for an address, and 10.6 µs for a signature with its key expansion |
| Shorter proofs and one poll of the heads ([entry-nodes.md](entry-nodes.md)) | 124 bytes of answers for each transfer, instead of 487 |
| Both, from `9f885e0` to `4d64e9b`; [each by itself](../experiments/speed-gains.md#single-commits) | User CPU for 100,000 transfers: 9.7, 9.0 and 10.4 s, then 3.8, 3.9 and 3.9 s |

Consecutive nonces would make a signature one point addition. That was not built, because such signatures are not what a
wallet sends.

One run of `094ee37`, with the generator on an 8-core virtual machine, and 80 unthrottled validators in 40 committees with
30 million accounts on five others. Again, committees of two test the generator, not the ledger.

```sh
salvora bench --dir D --rate 90000 --duration 10m --seed 1 --json
```

All 54 million transfers settled, with a worst committee's p99 of 1.1 s, and all checks passed. The generator used 22.8 µs
for each transfer, 12 GB during the load and 14 GB after it. The schedule took 16 s, the accounts 38 s, the first audit 5 s,
the report 41 s, and the final audit with the replay 8 s.

## Signing before the load

At 120,000/s on `wide`, the generator used 46 µs for each transfer, its 8 cores were 87% busy, and it fell up to 2 s behind its schedule (e5d78fc).
In a profile, signing took 39% of its time. `--signing-time` now signs first and keeps only the signatures. With 160 local validators at 50,000/s,
that cut the cost during the load from 32.5 to 19.1 µs (measured, one run each, on a busy machine). Each client now follows at most 50,000/s instead
of 100,000; that gain was not isolated.

## What failed

The hot payer's balance would have lasted for only 8 million transfers (calculated), and the rest of its 5% would have been
rejected. The hot payee now refills it.

With a start time, the idle wait before the load counted toward validator CPU, bytes and reshuffles, until `094ee37`.

The trace reader first treated every line that starts with `#` as a comment. A row whose first cell was a
spreadsheet error, such as `#REF!`, was then dropped silently. A comment now needs a space after the `#`.
