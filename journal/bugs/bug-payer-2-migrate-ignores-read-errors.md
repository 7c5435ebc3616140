# `migrate` ignored read errors, and reversed a settled payment

Found by an independent tester (a model) of the payer's and operator's commands, in all three formats.

**Symptom.** With EIO on the newest root logs of every validator, `migrate` exited with 0 and exported an older ledger.

**Cause.** A read error counted only if the remaining files did not replay. A shorter chain always does.

**Fix.** A filesystem error in any root block log or vote log stops the export, and names the file. Counting the readable directories
instead would need the root committee of the last epoch, which is exactly what the error leaves unknown.

**Cost.** One bad sector stops a move until the operator repairs the file or moves that data directory away.

**Limit.** Bytes that change without an error look like a torn last write, so the rest of that segment is skipped. If that
happens in every copy, only the `.epoch` files and `--root-height` reveal it.

**Test.** `TestUnreadableRootLogStopsTheExport`, which failed before the fix. Its format 3 network has no block, so there only the message was
wrong. The tester's script, with real read errors, is now refused in all three formats.
