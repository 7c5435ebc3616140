# N3: concurrent commands with one record paid twice

Found by an independent tester (a model) of the payer's commands.

## Symptom

Commands with one `--record` paid twice, with no fault (`record-concurrent-race.sh`) and with a failed write
(`record-concurrent-empty.sh`).

## Cause

All writers shared one unlocked `RECORD.tmp`. One truncated it while another renamed it, and the next command took the empty
record as new.

## Fix

`storage.WritePlainFile` locks the temporary file, and checks that its name still refers to the locked file.
`WritePlainFileIf` also checks a precondition under that lock, so a record is created only if there is none, and updated only
if it holds the same transfer. That holds even for commands that share no index.

`wallet.Store.OpenPayment` decides between new and resumed, signs, and stores, all under the payer's lock (`wallet.Index`).
Payouts use the same lock. No command holds it while it waits for the network.

## Cost

One payer's commands create their records one at a time. A process that is paused with the lock makes the others time out.

## Tests

`TestConcurrentWritersLeaveOneCompleteFile`, `TestS7ConcurrentPaymentsWithOneRecordShareOneTransfer`.
[payer-faults.md](../experiments/payer-faults.md) has the runs on real processes.
