# A conflict was shown as expired

An independent tester (a model) read this in the code. Unit tests reproduced it.

**Symptom.** A second body with a used id was `expired` in TypeScript, and in Go after a move to a new genesis. That status promises that a new transfer
cannot pay twice and that no fee was charged. But the first body may have paid, and a block may have charged the second one's fee.

**Cause.** TypeScript had no such status. It treated another body's record as absence, and a charged conflict in the archive as a rejection.
The outcomes file had only body hashes, so it did not show which ids were used.

**Fix.** TypeScript applies Go's rules to both forms of a transfer proof and to the archive. The outcomes file lists each outcome's replay key.

**Cost.** The outcomes file doubles, to 66 bytes for each outcome. TypeScript callers that reuse ids see a new status.

**Tests.** These failed before the fix: "S7: the outcome of another body with the same id proves a conflict", "S7: an archive search reports a charged conflict,
and another body with the same id", and `TestBodyWithAUsedIDIsAConflictAfterAMove`. "S7: a state proof commits only its own transfer" had asserted the bug, and now
uses another id for its absent transfer. `TestFormat2ExportsAsItsOwnReleaseDid` adds the new records to the expected file, and compares the rest as before.
