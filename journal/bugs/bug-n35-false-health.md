# N35: `cluster down` and `salvora_ready` reported false health

Found by an independent tester (a model) of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a rename of its directory, a running cluster was "stopped" (`cluster-down-reports-stopped.sh`) | A recorded process id counted only while the command line had the current path | A validator runs in its own directory, and that also identifies the process | `TestClusterFindsItsValidatorsAfterARename` |
| `salvora_ready` was 1 while `/ready` was 503 (`ready-metric-expired-certificate.sh`) | Only the HTTP handler checked the certificate | The metric uses the same check | `TestValidatorReportsAnExpiredCertificateAndReloadsAtHangup` |

Neither fix has a cost.
