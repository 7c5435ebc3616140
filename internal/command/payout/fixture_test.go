package payout

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/legacy/payerrecord"
	"github.com/salvora/salvora/protocol"
)

var payerAddress = protocol.Address{3}

// fault is what fakeLedger does to an order that has not executed.
type fault int

const (
	faultNone fault = iota
	faultLoseRequest
	faultLoseAnswer
	faultReject
)

// pendingTransfer is a transfer whose request was lost. It can arrive until its execution window ends.
type pendingTransfer struct {
	order       client.Order
	anchor      protocol.Timestamp
	signingTime time.Time
}

// fakeLedger executes each id at most once, as client.Payer guarantees. Its block time is the clock of a synctest bubble.
type fakeLedger struct {
	mutex      sync.Mutex
	parameters protocol.Parameters
	nextFee    protocol.Amount // Of a scheduled upgrade.
	balance    protocol.Amount
	debits     []client.Debit
	pending    []pendingTransfer
	// signedCount and selectFault are for rows only.
	signedCount int
	received    map[protocol.Address]protocol.Amount

	selectFault func(client.Order) fault
	markerFault fault
	// hiddenCount is the number of latest debits of rows that ListDebits omits, as if they had executed after it.
	hiddenCount int
	// haltTime, unless zero, is the time of the last block that the node has.
	haltTime protocol.Timestamp
	listErr  error
	// prunedTime is the time before which no source has the debits.
	prunedTime time.Time

	recorded []payerrecord.Transfer
	others   []payerrecord.OtherPayout
}

func getBlockTime() protocol.Timestamp { return protocol.NewTimestamp(time.Now()) }

func isMarker(id protocol.TransferID) bool { return decodeRowID(id).payout == markerTag }

func (l *fakeLedger) GetBalance(context.Context, protocol.Address, ...protocol.Token) (client.Balance, error) {
	blockTime := cmp.Or(l.haltTime, getBlockTime())
	return client.Balance{Amount: l.balance, Exists: true, BlockTime: blockTime, Timestamp: blockTime}, nil
}

func (l *fakeLedger) GetRules() protocol.RuleSet {
	return protocol.RuleSet{Fee: l.parameters.Fee, AccountPrice: l.parameters.AccountPrice}
}

func (l *fakeLedger) GetPriceLimits() protocol.RuleSet {
	return protocol.RuleSet{Fee: max(l.parameters.Fee, l.nextFee), AccountPrice: l.parameters.AccountPrice}
}

func (l *fakeLedger) GetShard(address protocol.Address) protocol.ShardID {
	return protocol.ShardID(address[2])
}

func (l *fakeLedger) GetRequiredCharge(_ context.Context, payments ...protocol.Payment) (protocol.Amount, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.computeCharge(payments[0]) - l.parameters.Fee + l.GetPriceLimits().Fee, nil
}

func (l *fakeLedger) computeCharge(payment protocol.Payment) protocol.Amount {
	if l.received[payment.Payee] == 0 && payment.Amount < l.parameters.AccountPrice && payment.Payee != payerAddress {
		return l.parameters.Fee + l.parameters.AccountPrice
	}
	return l.parameters.Fee
}

func (l *fakeLedger) ListDebits(_ context.Context, createdAt time.Time) (debits []client.Debit, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if createdAt.Before(l.prunedTime) {
		return nil, &client.UncheckedOrderError{FirstMissing: 1, LastMissing: 1, Cause: client.ErrPruned}
	}
	hiddenCount := l.hiddenCount
	for _, debit := range slices.Backward(l.debits) {
		if !isMarker(debit.Transfer.ID) && hiddenCount > 0 {
			hiddenCount--
		} else if !debit.Timestamp.Time().Before(createdAt) && (l.haltTime == 0 || debit.Timestamp <= l.haltTime) {
			debits = append(debits, debit)
		}
	}
	slices.Reverse(debits)
	return debits, l.listErr
}

func (l *fakeLedger) findDebit(id protocol.TransferID) *client.Debit {
	if index := slices.IndexFunc(l.debits, func(debit client.Debit) bool { return debit.Transfer.ID == id }); index >= 0 {
		return &l.debits[index]
	}
	return nil
}

// executeOrder needs the mutex.
func (l *fakeLedger) executeOrder(order client.Order, result protocol.Result, blockTime protocol.Timestamp) {
	transfer := &protocol.Transfer{ID: order.ID, Payments: order.Payments, Reference: order.Reference, MaxCharge: l.computeCharge(order.Payments[0])}
	l.debits = append(l.debits, client.Debit{Transfer: transfer, Index: protocol.DebitIndex(len(l.debits) + 1), Result: result, Timestamp: blockTime})
	if result == protocol.ResultCommitted {
		l.received[order.Payments[0].Payee] += order.Payments[0].Amount
	}
}

// deliverPending executes the lost transfers that are still valid at blockTime and that isSelected.
func (l *fakeLedger) deliverPending(blockTime protocol.Timestamp, isSelected func(pendingTransfer) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, transfer := range l.pending {
		if blockTime <= transfer.anchor.Add(protocol.ExecutionWindow) && l.findDebit(transfer.order.ID) == nil && isSelected(transfer) {
			l.executeOrder(transfer.order, protocol.ResultCommitted, blockTime)
		}
	}
}

func (l *fakeLedger) PayOrder(_ context.Context, order client.Order, until client.Status, _ ...protocol.Token) (client.OrderResult, error) {
	return l.payOrder(order, until, getBlockTime())
}

// payOrder takes the time before which the payer knows all debits.
func (l *fakeLedger) payOrder(order client.Order, until client.Status, anchor protocol.Timestamp) (client.OrderResult, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isRepeat := l.findDebit(order.ID) != nil
	if !isRepeat {
		if marker := l.findDebit(order.CanceledBy); marker != nil && marker.Timestamp < anchor {
			return client.OrderResult{}, errors.Join(client.ErrOutcomeUnknown, client.ErrOrderCanceled)
		}
		selected, limit := l.markerFault, l.parameters.Fee
		if !isMarker(order.ID) {
			selected = l.selectFault(order)
		}
		if order.HasMaxCharge {
			limit = order.MaxCharge
		}
		if charge := l.computeCharge(order.Payments[0]); charge > limit {
			return client.OrderResult{}, &client.ChargeError{Required: charge, Limit: limit}
		}
		if !isMarker(order.ID) {
			l.signedCount++
		}
		if selected == faultLoseRequest {
			l.pending = append(l.pending, pendingTransfer{order, anchor, time.Now()})
			return client.OrderResult{}, client.ErrOutcomeUnknown
		}
		l.executeOrder(order, map[bool]protocol.Result{true: protocol.ResultInsufficientFunds, false: protocol.ResultCommitted}[selected == faultReject], getBlockTime())
		if selected == faultLoseAnswer {
			return client.OrderResult{}, client.ErrOutcomeUnknown
		}
	}
	debit := l.findDebit(order.ID)
	if payment := debit.Transfer.Payments[0]; until == client.StatusSettled && debit.Result == protocol.ResultCommitted {
		l.received[payment.Payee] = max(l.received[payment.Payee], payment.Amount)
	}
	result := client.OrderResult{Receipt: client.Receipt{Transfer: debit.Transfer, Status: client.StatusCommitted}, IsRepeat: isRepeat}
	var err error
	if debit.Transfer.Payments[0] != order.Payments[0] || !bytes.Equal(debit.Transfer.Reference, order.Reference) {
		result.Status, err = client.StatusConflict, client.ErrConflict
	} else if debit.Result != protocol.ResultCommitted {
		result.Status, err = client.StatusRejected, client.ErrRejected
	}
	return result, err
}

// ReadTokens returns one token, whose position is the number of payments.
func (l *fakeLedger) ReadTokens(_ context.Context, payments ...protocol.Payment) ([]protocol.Token, error) {
	return []protocol.Token{{Position: protocol.Position(len(payments))}}, nil
}

func (l *fakeLedger) ReadPayout(context.Context, string) ([]payerrecord.Transfer, error) {
	return slices.Clone(l.recorded), nil
}

func (l *fakeLedger) ListOtherPayouts(context.Context, string) []payerrecord.OtherPayout {
	return l.others
}

type fixture struct {
	*fakeLedger
	t       *testing.T
	options Options
	// now is the time at which the next run starts.
	now time.Time
}

func newFixture(t *testing.T) *fixture {
	t.Chdir(t.TempDir()) // A recorded transfer without a path is marked as finished here.
	l := &fakeLedger{balance: protocol.DevelopmentBalance, received: make(map[protocol.Address]protocol.Amount)}
	f := &fixture{fakeLedger: l, t: t, now: time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC), options: Options{
		Address: payerAddress, Ledger: l, Payer: l, Records: l, Networks: []protocol.NetworkID{{1}}, JournalDirectories: []string{t.TempDir()}, FileName: "/rows.csv", Timeout: 90 * time.Second,
		OnProgress: func(int) {}, OnWait: func(time.Duration, string) {}, OnWarning: func(err error) { require.NoError(t, err) }, BeforeSigning: func() error { return nil },
	}}
	f.setFault(faultNone)
	return f
}

// setFault applies selected to the orders with one of references, or to all if there is none.
func (f *fixture) setFault(selected fault, references ...string) {
	f.selectFault = func(order client.Order) fault {
		if len(references) > 0 && !slices.Contains(references, string(order.Reference)) {
			return faultNone
		}
		return selected
	}
}

func (f *fixture) deleteJournal() { f.options.JournalDirectories = []string{f.t.TempDir()} }

func (f *fixture) runPayout(rows ...Row) (report *Report, err error) {
	synctest.Test(f.t, func(t *testing.T) {
		time.Sleep(time.Until(f.now.Add(time.Second)))
		report, err = Run(t.Context(), rows, f.options)
		f.now = time.Now()
	})
	return report, err
}

// interruptPayout runs rows, and loses the requests for references, or all.
func (f *fixture) interruptPayout(rows []Row, references ...string) {
	f.t.Helper()
	f.setFault(faultLoseRequest, references...)
	_, err := f.runPayout(rows...)
	require.ErrorIs(f.t, err, client.ErrOutcomeUnknown)
	f.setFault(faultNone)
}

// deliverAllPending takes the time of the running payout, if there is one.
func (f *fixture) deliverAllPending(blockTime time.Time) {
	f.deliverPending(protocol.NewTimestamp(blockTime), func(pendingTransfer) bool { return true })
}

// payUnmarkedRow pays row as a release without markers does.
func (f *fixture) payUnmarkedRow(row Row, occurrence int) {
	id := rowID{payout: computePayoutTag(f.options.Name), row: computeRowTag(row.Order, occurrence)}
	f.executeOrder(client.Order{ID: id.encode(), Payments: []protocol.Payment{row.Payment}, Reference: []byte(row.Reference)}, protocol.ResultCommitted, protocol.NewTimestamp(f.now))
}

func (f *fixture) requirePaid(rows ...Row) *Report {
	f.t.Helper()
	report, err := f.runPayout(rows...)
	require.NoError(f.t, err)
	require.Equal(f.t, len(rows), report.PaidCount)
	require.Equal(f.t, []protocol.Token{{Position: protocol.Position(len(rows))}}, report.Tokens)
	return report
}

// requireStopped also requires that nothing is signed, and the exit code that expected implies.
func (f *fixture) requireStopped(expected error, rows ...Row) *Report {
	f.t.Helper()
	signedCount := f.signedCount
	report, err := f.runPayout(rows...)
	require.ErrorIs(f.t, err, expected)
	require.Equal(f.t, errors.Is(expected, client.ErrOutcomeUnknown), errors.Is(err, client.ErrOutcomeUnknown))
	require.Equal(f.t, signedCount, f.signedCount)
	return report
}

// requireReceived requires that the committed debits, but for markers, are exactly rows.
func (f *fixture) requireReceived(rows ...Row) {
	f.t.Helper()
	expected, actual := make(map[Order]int), make(map[Order]int)
	for _, row := range rows {
		expected[row.Order]++
	}
	for _, debit := range f.debits {
		if debit.Result == protocol.ResultCommitted && !isMarker(debit.Transfer.ID) {
			actual[getOrder(debit.Transfer)]++
		}
	}
	require.Equal(f.t, expected, actual)
}

func newRow(lineNumber int, payee byte, amount protocol.Amount, reference string) Row {
	return Row{LineNumber: lineNumber, Order: Order{Payment: protocol.Payment{Payee: protocol.Address{2, payee}, Amount: amount}, Reference: reference}}
}
