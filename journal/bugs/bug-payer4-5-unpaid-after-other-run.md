# `--outcomes` marked rows as unpaid that another run had paid

Found by an independent tester (a model).

**Symptom.** A run that had lost its gateway wrote 25,000 paid rows as `unpaid`, over the file of the run that had paid them.

**Cause.** Unsent rows kept the status of the first plan, and the file was written in place.

**Fix.** `unpaid` needs a read from after the command's start that shows no debit of another run. If the payout was unfinished at the start, that read must be an execution window later. A run with an unknown row reports its unsent rows as unknown. Output files are renamed into place, and a row keeps `paid` from the file that it replaces.

**Tried.** Replacing the history of `bench` atomically too. A checker follows that file while it grows, and waited for good, so its outputs stay logs.

**Cost.** A refusal of an interrupted payout takes about 62 s, and any other about 2 s. The directory of an output file must be writable.

**Tests.** `TestRowThatAnotherRunHasPaidMeanwhileIsNotUnpaid`, `TestRowOfARunningProcessIsNotUnpaid`, `TestTransferThatArrivesDuringTheProofIsNotUnpaid`, `TestOutputIsReplacedAtomicallyUnlessItIsALog`.
