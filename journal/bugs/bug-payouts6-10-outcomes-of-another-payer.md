# `--outcomes` kept the `paid` rows of another payer

Found by an independent tester (a model).

**Symptom.** A second key with the same name and path could reach no node, and its equal row was `paid`.

**Cause.** Transfer ids do not depend on the payer, and the file does not name it.

**Fix.** An extended attribute of the file names the payer, and rows are kept only if it matches. A new column would break readers, and d197c9fd would refuse the file.
The journal cannot decide, because the rows must survive its loss. From the tester's leads: a file that cannot be renamed over is overwritten.

**Cost.** A failed run turns the `paid` rows of a copied file, or of one from d197c9fd, into `unknown`. On a file system without extended attributes, the bug remains.

**Tests.** "outcomes are of one payout" in `TestPayments`, `TestOutputThatCannotBeRenamedOverIsOverwritten`.
