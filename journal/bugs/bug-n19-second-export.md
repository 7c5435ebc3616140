# N19: `migrate --from` ignored a second export

Found by an independent tester (a model) of the operator's tools.

**Symptom.** One machine accepted a first export, and another asked for a later one. The first machine then reported success for
that later export and kept the first, so the machines had two network ids (`migrate-from-second-export.sh`).

**Cause.** The test for a finished migration compared only the id of the old network.

**Fix.** It compares the whole predecessor entry: root height, root hash and outcomes. Another export is refused, and the message names
the kept cluster from which to migrate again. Replacing the network automatically was rejected, because one machine cannot tell whether
the others have settled payments on it.

**Cost.** None.

**Test.** `TestMigratedClusterRefusesAnotherExportOfItsPredecessor`.
