# K5: a second body with a used id paid (partly open)

Known from the journal.

## Symptom

A second body, signed while the first was valid, was only `refused`. Resent as the manual advises, it paid once the first
outcome was pruned (`reused-id-pays-twice.py`).

## Cause

An outcome stayed for 60 s after its `valid_until`, but a body can be valid for 120 s.

## Fix

An outcome stays for `MaxValidity` plus 1 s. Every body that was admissible at any time up to the first body's `valid_until`
now gets a proven `conflict`, and expires before the outcome is pruned.

Open: a body whose `valid_until` is 121 s or more after the first's is still a separate payment. After pruning, a used id and
a fresh one meet the same state, so only a table without a bound could tell them apart. A body that arrives before pruning
could be recorded in a block, but that needs a new kind of result in blocks and proofs; it was not attempted.

## Cost

Computed, not measured: with the default validity an entry lives 151 s instead of 90 s, plus a sweep. The replay table grows by up to
two thirds, and its bound from about 6.5 to 8.5 million entries. A slot reaches the 1 MiB limit for moves at a rate up to two
fifths lower. Two unit tests that wait for pruning wait 256 blocks longer.

## Tests

`TestS7BodiesWithOverlappingValidityHaveOneOutcome`. `TestIDReusedAfterExpiryHasOneOutcome` is expected to fail.
