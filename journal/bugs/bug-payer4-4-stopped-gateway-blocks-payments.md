# payer4-4: one stopped gateway blocks every payment that needs a download

Found by an independent tester (a model). `pay` waited 90 s for the first `--gateway` and exited with 3, although other sources had every debit.

**Cause.** The sources were read one after another, and each gateway had the whole timeout.

**Fix.** `hedgedDownload` starts the next source after each answer timeout without progress, and cancels none until the debits are complete.

**Rejected.** A short timeout for each gateway would exclude a slow or restarting one that has the only copy. Reading all at once would multiply every download.

**Cost.** One answer timeout for each silent gateway in each download.

**Test.** `TestStoppedGatewayBlocksNoDownload`.
