package payout

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/legacy/payerrecord"
	"github.com/salvora/salvora/protocol"
)

// fault is what fakeLedger does to an order that has not executed.
type fault int

const (
	faultNone fault = iota
	faultLoseRequest
	faultLoseAnswer
	faultReject
)

// fakeLedger executes each id at most once, as client.Payer guarantees.
type fakeLedger struct {
	mutex       sync.Mutex
	parameters  protocol.Parameters
	balance     protocol.Amount
	debits      []client.Debit
	signedCount int
	received    map[protocol.Address]protocol.Amount

	selectFault func(client.Order) fault
	// hiddenCount is the number of latest debits that ListDebits omits, as if they had executed after it.
	hiddenCount int
	blockLag    time.Duration
	listErr     error

	recorded []payerrecord.Transfer
	others   []payerrecord.OtherPayout
}

func (l *fakeLedger) GetBalance(context.Context, protocol.Address, ...protocol.Token) (client.Balance, error) {
	return client.Balance{Amount: l.balance, Exists: true, BlockTime: protocol.NewTimestamp(time.Now().Add(-l.blockLag))}, nil
}

func (l *fakeLedger) GetRequiredCharge(_ context.Context, payments ...protocol.Payment) (protocol.Amount, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.computeCharge(payments[0]), nil
}

func (l *fakeLedger) computeCharge(payment protocol.Payment) protocol.Amount {
	if l.received[payment.Payee] == 0 && payment.Amount < l.parameters.AccountPrice {
		return l.parameters.Fee + l.parameters.AccountPrice
	}
	return l.parameters.Fee
}

func (l *fakeLedger) ListDebits(context.Context, time.Time) ([]client.Debit, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.debits[:max(len(l.debits)-l.hiddenCount, 0)]), l.listErr
}

func (l *fakeLedger) PayOrder(_ context.Context, order client.Order, until client.Status, _ ...protocol.Token) (client.OrderResult, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(l.debits, func(debit client.Debit) bool { return debit.Transfer.ID == order.ID })
	isRepeat := index >= 0
	if !isRepeat {
		charge, selected := l.computeCharge(order.Payments[0]), l.selectFault(order)
		if limit := max(order.MaxCharge, l.parameters.Fee); charge > limit {
			return client.OrderResult{}, &client.ChargeError{Required: charge, Limit: limit}
		}
		l.signedCount++
		if selected == faultLoseRequest {
			return client.OrderResult{}, client.ErrOutcomeUnknown
		}
		debit := client.Debit{Transfer: &protocol.Transfer{ID: order.ID, Payments: order.Payments, Reference: order.Reference, MaxCharge: charge}, Result: protocol.ResultInsufficientFunds}
		if selected != faultReject {
			debit.Result = protocol.ResultCommitted
			l.received[order.Payments[0].Payee] += order.Payments[0].Amount
		}
		if index, l.debits = len(l.debits), append(l.debits, debit); selected == faultLoseAnswer {
			return client.OrderResult{}, client.ErrOutcomeUnknown
		}
	}
	debit := l.debits[index]
	if payment := debit.Transfer.Payments[0]; until == client.StatusSettled && debit.Result == protocol.ResultCommitted {
		l.received[payment.Payee] = max(l.received[payment.Payee], payment.Amount)
	}
	result := client.OrderResult{Receipt: client.Receipt{Transfer: debit.Transfer, Status: client.StatusCommitted}, IsRepeat: isRepeat}
	var err error
	if debit.Transfer.Payments[0] != order.Payments[0] {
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
}

func newFixture(t *testing.T) *fixture {
	t.Chdir(t.TempDir()) // A recorded transfer without a path is marked as finished here.
	l := &fakeLedger{balance: protocol.DevelopmentBalance, received: make(map[protocol.Address]protocol.Amount)}
	f := &fixture{fakeLedger: l, t: t, options: Options{
		Ledger: l, Payer: l, Records: l, Networks: []protocol.NetworkID{{1}}, JournalDirectory: t.TempDir(), FileName: "/rows.csv", Timeout: 10 * time.Second,
		OnProgress: func(int) {}, OnWait: func(time.Time) {}, OnWarning: func(err error) { require.NoError(t, err) }, BeforeSigning: func() error { return nil },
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

func (f *fixture) deleteJournal() { f.options.JournalDirectory = f.t.TempDir() }

func (f *fixture) runPayout(rows ...Row) (*Report, error) {
	f.options.Parameters = f.parameters
	return Run(f.t.Context(), rows, f.options)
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

// requireReceived requires that the committed debits are exactly rows.
func (f *fixture) requireReceived(rows ...Row) {
	f.t.Helper()
	expected, actual := make(map[Order]int), make(map[Order]int)
	for _, row := range rows {
		expected[row.Order]++
	}
	for _, debit := range f.debits {
		if debit.Result == protocol.ResultCommitted {
			actual[getOrder(debit.Transfer)]++
		}
	}
	require.Equal(f.t, expected, actual)
}

func newRow(lineNumber int, payee byte, amount protocol.Amount, reference string) Row {
	return Row{LineNumber: lineNumber, Order: Order{Payment: protocol.Payment{Payee: protocol.Address{2, payee}, Amount: amount}, Reference: reference}}
}
