# Load generator

## Problem

The headline figure is the worst committee's p99 at up to 60,000 transfers per second. The generator must not
be the limit, must not hide a stall, and must not report a rate for a run in which the ledger was wrong.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When latency starts | At the scheduled time | At the actual send: a stall that also delays the sender would vanish |
| When to sign | Batches of 512 on all cores, at most two batches ahead on each | Everything before the run: `valid_until` is signed, so the start time would have to be guessed, and memory grows with the run |
| Percentiles | Exact, from sorted samples | Histograms: the replay check keeps one outcome for each row anyway |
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

## What failed

The trace reader first treated every line that starts with `#` as a comment. A row whose first cell was a
spreadsheet error, such as `#REF!`, was then dropped silently. A comment now needs a space after the `#`.
