# The history on a host that stopped early omitted settled payments

Found by an independent tester (a model) of the move to a new genesis.

**Symptom.** One of four hosts stopped before two payments settled. After `migrate --from`, its `ledger history --dir` summed to 10 of 3,210, with exit code 0.

**Cause.** The end of each chain came from the machine's own root state, which was never compared with the last root height in the new genesis.
The archive of the export was not read.

**Same mistake elsewhere.** Three more cases gave exit code 0: a machine with only a gateway, a shard of which no block was found, which counted as
pruned, and a path after `--genesis` that held no validator data.

**Fix.** With `--dir`, the history also reads `D/archives`. If the local root chain is shorter than the genesis says, it prints what it has, lists
`truncated_networks` and exits with code 1, as does `history --dir`. A missing range that includes a shard's head fails, and so does a path without validator data.

**Cost.** Hosts rarely stop at the same root block, so all but the last ones can exit with code 1 although no payment is missing. They cannot tell: the newest
blocks are in no archive segment, and so not in the export. The error names the two complete sources.

`--genesis` has [its own entry](bug-move-5-history-from-stale-copies.md).

**Tests.** `TestHistoryFailsOnAHostWithoutTheLastBlocks`, `TestHistoryFailsWithoutAnyBlockOfAShard`, `TestHistoryReadsTheArchiveOfTheExport` and
`TestHistoryRefusesAPathWithoutValidatorData` failed before the fix.
