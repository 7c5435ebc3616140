# K3: a lost record paid again

Known from the journal.

## Symptom

An emptied or deleted payment record paid again. So did a payout whose record and index lost their newest files, and two
copies of a record that were used at once.

## Cause

Single payments had no index. That of payouts had one copy, which a run read only at its start.

## Fix

One index covers both, with a replica beside the key and one in the configuration directory. A named payment's entry is a
copy of its record, written before the transfer is sent. A payout compares its record with both replicas before each group,
under the lock.

## Still open

If the record and every replica are lost or rolled back together, the disk equals that of a payer who has not yet paid. The
same holds for a payment record of an earlier release that is lost before this one has opened it, and for copies of a record
on two machines.

No local fix exists. Take a payer who has paid and lost every file, and one on a new machine who has not paid this order but once paid an
equal one. Both have the same disk, the same command line and the same history, and the second must be paid. So the ledger would have to
remember the order's name. [A prototype](bug-k3-lost-record.patch) tried the two ways that today's rules allow. It paid 5,000 on four
validators with a fee of 1 and an account price of 1,000, and deleted the record and all replicas before each repetition (one run):

| The order's name, a hash of `--record` and the payment, is | Repeated at once | Repeated after 4 minutes | Cost of the first payment |
|---|---|---|---|
| The transfer's id | Exit code 3, paid once | **Paid twice** | 1 |
| That, and also the address of an account that the transfer creates | Stopped | Stopped | **1,003** |

The id protects only while the replay table has it, and makes the command reuse ids, which K5 shows to be unsafe. The marker account works,
but burns the account price for each payment and each row, and puts a second payee into every proof. Neither was kept. A fee-sized
alternative is a sequence number for each payer in the ledger, but the payer would have to remember which number was this order's, and that
is the state that is lost. A permanent set of order names is the marker account without its price, and so unbounded state that nobody pays for.

A third way was not built: random ids with the order's name as a prefix, and a search for it before each new payment. Absence has no proof short of every block
([K7](bug-k7-gateway-omits-events.md)), so each first payment would download a day of its shard, or trust a gateway. It would still pay again after the retention time.
Every remaining design thus needs one surviving copy of the name: on the payer's machines, which is the index, or in the ledger, which is the marker account.

## Cost

A named payment writes and keeps two more small files. A payout writes two more counts for each group.

## Tests

`TestLostRecordStopsThePaymentUntilItIsRestored`, `TestEitherReplicaRevealsALostRecord`,
`TestCopiesOfARecordInUseAtOncePayEachRowOnce`. `TestLossOfTheRecordAndEveryReplicaStopsThePayment` is expected to fail.
