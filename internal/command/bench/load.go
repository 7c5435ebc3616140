package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

const (
	// signingBatchSize is the number of transfers that one signer prepares ahead of their send times.
	signingBatchSize = 512
	// signingLead is the time for the first batches to be signed.
	signingLead = 100 * time.Millisecond
	// minSendInterval bounds the sender's wake-ups. The delay that it adds counts as latency.
	minSendInterval = time.Millisecond
)

// Outcome is what the client learned about one entry. Latencies start at the scheduled send time.
type Outcome struct {
	Status                 client.Status
	WasBusy                bool // At least once.
	PayerShard, PayeeShard protocol.ShardID
	CommitLatency          time.Duration // Until committed or rejected.
	EndLatency             time.Duration // Until the last receipt.
}

func (o *Outcome) isPaid() bool {
	return o.Status == client.StatusCommitted || o.Status == client.StatusSettled
}

// isExecuted reports whether a final block is known to hold the transfer.
func (o *Outcome) isExecuted() bool { return o.isPaid() || o.Status == client.StatusRejected }

func (o *Outcome) isResolved() bool {
	return o.Status == client.StatusSettled || o.Status == client.StatusRejected || o.Status == client.StatusExpired
}

// load sends a schedule in an open loop: no send time depends on an answer.
type load struct {
	*runner
	initialFee protocol.Amount // The limit of the transfers that are signed ahead.
	reads      *readSampler
	calls      callCounter

	startTime time.Time
	runID     protocol.TransferID // Random, so that two runs of one schedule make distinct payments.
	outcomes  []Outcome           // By row. After its Submit, only the client's callback writes an element.
	pending   sync.WaitGroup

	rows       []int        // In the order of sending.
	signatures [][][64]byte // Of the batches that were signed before the load.

	switchOffsets []time.Duration // Written only by watchEpochs.
	sendLags      latencySamples  // From the scheduled time to the Submit call.

	sentCount, endedCount atomic.Int64
}

// run returns once every entry has an outcome, which is unresolved if DrainTimeout ran out.
func (l *load) run(ctx context.Context) error {
	rows := l.rows
	l.outcomes, l.sendLags = make([]Outcome, len(rows)), make(latencySamples, 0, len(rows))
	timeout := l.options.Schedule.getDuration() + l.options.DrainTimeout
	if l.startTime = cmp.Or(l.startTime, time.Now().Add(signingLead)); time.Now().After(l.startTime) {
		return fmt.Errorf("the load was ready %v after its start time", time.Since(l.startTime).Round(time.Millisecond))
	}

	defer l.pending.Wait()
	defer l.chains.tasks.Wait()
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	drainCtx, cancelDrain := context.WithDeadlineCause(ctx, l.startTime.Add(timeout), fmt.Errorf("drain timeout of %v expired", l.options.DrainTimeout))
	defer cancelDrain()

	// Batch i comes from signer i mod the signer count, so reading the signers in turn keeps the order.
	signers := make([]chan []*protocol.Transfer, runtime.GOMAXPROCS(0))
	for index := range signers {
		signers[index] = make(chan []*protocol.Transfer, 1)
		workers.Go(func() {
			for start := index * signingBatchSize; start < len(rows); start += len(signers) * signingBatchSize {
				select {
				case signers[index] <- l.prepareBatch(start):
				case <-ctx.Done():
					return
				}
			}
		})
	}
	workers.Go(func() { l.reportProgress(ctx) })
	workers.Go(func() { l.watchEpochs(ctx) })
	waitUntil(ctx, l.startTime)
	if l.options.OnStart != nil {
		l.options.OnStart()
	}
	l.chains.startChains(drainCtx, l.startTime.Add(l.options.Schedule.getDuration()))
	for start := 0; start < len(rows); start += signingBatchSize {
		select {
		case transfers := <-signers[start/signingBatchSize%len(signers)]:
			for index := 0; index < len(transfers) && ctx.Err() == nil; index++ {
				if err := l.sendTransfer(drainCtx, rows[start+index], transfers[index]); err != nil {
					return err
				}
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	l.pending.Wait()
	l.chains.tasks.Wait()
	return context.Cause(ctx)
}

func (l *load) getScheduledTime(row int) time.Time {
	return l.startTime.Add(l.options.Schedule[row].Offset)
}

// sendTransfer waits for the scheduled time of row, and submits its transfer.
func (l *load) sendTransfer(ctx context.Context, row int, transfer *protocol.Transfer) error {
	entry, result := l.options.Schedule[row], &l.outcomes[row]
	result.PayerShard, result.PayeeShard = l.client.GetShard(transfer.Payer), l.client.GetShard(transfer.Payments[0].Payee)
	waitUntil(ctx, l.getScheduledTime(row))
	if transfer.MaxCharge < l.client.GetPriceLimits().Fee { // An upgrade was scheduled after the signing.
		transfer = l.signTransfers([]int{row}, protocol.NewTimestamp(time.Now()))[0]
	}
	if l.history.isEnabled() {
		l.history.writeRecord(&Record{
			Type: RecordSend, Row: row, ScheduledMicros: l.history.getMicros(l.getScheduledTime(row)),
			ID: transfer.ID, ValidUntil: transfer.GetValidUntil(), Amount: entry.Amount,
			From: uint64(entry.Payer), FromShard: result.PayerShard, To: uint64(entry.Payee), ToShard: result.PayeeShard,
		})
	}
	l.sendLags = append(l.sendLags, time.Since(l.getScheduledTime(row)))
	l.sentCount.Add(1)
	l.pending.Add(1)
	if l.options.Mode == ModeWallet {
		go l.payAsWallet(ctx, row, transfer)
		return nil
	}
	sender := l.selectClient(row)
	onReceipt := func(receipt client.Receipt) { l.recordReceipt(row, receipt) }
	err := sender.Submit(ctx, transfer, onReceipt)
	for errors.Is(err, client.ErrTooManyPending) { // Ends with ctx at the latest, which frees every slot.
		time.Sleep(minSendInterval)
		err = sender.Submit(ctx, transfer, onReceipt)
	}
	if err != nil {
		l.pending.Done()
		return fmt.Errorf("submit row %d: %w", row, err)
	}
	return nil
}

// selectClient keeps each shard's transfers on one client, so that they share batches.
func (l *load) selectClient(row int) *client.Client {
	return l.clients[int(l.outcomes[row].PayerShard)%len(l.clients)]
}

func (l *load) recordReceipt(row int, receipt client.Receipt) {
	result := &l.outcomes[row]
	wasPaid := result.isPaid()
	result.Status, result.EndLatency = receipt.Status, time.Since(l.getScheduledTime(row))
	result.WasBusy = result.WasBusy || receipt.Status == client.StatusBusy
	if result.isExecuted() {
		result.CommitLatency = cmp.Or(result.CommitLatency, result.EndLatency)
	}
	if result.isPaid() { // Either account may have moved to another shard.
		result.PayerShard, result.PayeeShard = receipt.Shard, receipt.Tokens[len(receipt.Tokens)-1].Destination
	}
	if l.history.isEnabled() {
		l.history.writeRecord(newStatusRecord(row, receipt))
	}
	if result.isPaid() && !wasPaid {
		l.reads.offerTransfer(row, l.options.Schedule[row], receipt.Tokens)
	}
	if receipt.Done {
		l.endedCount.Add(1)
		l.pending.Done()
	}
}

func newStatusRecord(row int, receipt client.Receipt) *Record {
	return &Record{
		Type: RecordStatus, Row: row, Status: receipt.Status.String(), Reason: receipt.Reason,
		Done: receipt.Done, Error: formatError(receipt.Err), SettledRootHeight: receipt.SettledRootHeight,
		Shard: receipt.Shard, Height: receipt.Height, RootHeight: receipt.RootHeight, Tokens: receipt.Tokens,
	}
}

func newRandomID() (id protocol.TransferID) {
	rand.Read(id[:])
	return id
}

func (l *load) reportProgress(ctx context.Context) {
	for elapsed := progressInterval; waitUntil(ctx, l.startTime.Add(elapsed)); elapsed += progressInterval {
		endedCount, sentCount := l.endedCount.Load(), l.sentCount.Load()
		fmt.Fprintf(l.options.Progress, "%v: sent %d of %d transfers, %d in flight\n", elapsed, sentCount, len(l.outcomes), sentCount-endedCount)
	}
}

// waitUntil reports false if ctx has ended, which also ends the wait.
func waitUntil(ctx context.Context, instant time.Time) bool {
	if delay := time.Until(instant); delay > 0 {
		return realtime.Sleep(ctx, max(delay, minSendInterval))
	}
	return ctx.Err() == nil
}
