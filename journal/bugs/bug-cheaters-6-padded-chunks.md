# cheaters-6: Padded snapshot chunks exhausted a mover's memory

Found by an independent tester (a model) of cheating validators. One peer pushed valid chunks of 7.6 MB instead of 58 kB. The mover
reached 1,438 MiB, or ran out of memory under a limit of 1 GiB, and its snapshot took 835 MiB instead of 20.

**Cause.** `VerifyRange` checked only the partitions in its range, and a proof could show any others. The importer retained each message
until the adjacent chunk arrived, and the snapshot held the received bytes.

**Fix.** A range proof that shows a branch or partition outside its range is invalid. Honest provers of all three formats show none.
With the tester's script, the mover's peak is now 151 MiB and its snapshot 20 MiB (one run).

**Unchanged.** A download still takes valid chunks that it has not requested, which total at most one state. A slot copy can still be padded,
but only its verified records are kept.

**Test.** `TestPaddedRangeIsRefused` failed without the fix.
