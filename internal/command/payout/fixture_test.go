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
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

// fakeLedger executes each transfer at most once, and only until it expires.
type fakeLedger struct {
	mutex       sync.Mutex
	signedCount int
	statuses    map[protocol.TransferID]client.Status
	events      []client.PaymentEvent

	isOffline, isPruned bool
	dropsAnswers        bool
	lostID              protocol.TransferID
	unpublishedID       protocol.TransferID // No file of the migration shows its outcome.
}

func (l *fakeLedger) IsLost(transfer *protocol.Transfer) bool { return transfer.ID == l.lostID }

func (l *fakeLedger) IsPaidBeforeMigration(_ context.Context, transfer *protocol.Transfer) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.lacksFiles(transfer) && l.statuses[transfer.ID] == client.StatusCommitted
}

func (l *fakeLedger) IsExpiryUnconfirmed(_ context.Context, transfer *protocol.Transfer) bool {
	return l.lacksFiles(transfer)
}

func (l *fakeLedger) lacksFiles(transfer *protocol.Transfer) bool {
	return transfer.ID == l.unpublishedID
}

func (*fakeLedger) GetBalance(context.Context, protocol.Address, ...protocol.Token) (client.Balance, error) {
	return client.Balance{Amount: protocol.DevelopmentBalance, Exists: true}, nil
}

func (l *fakeLedger) NewTransfer(key *protocol.SigningKey, reference []byte, payments ...protocol.Payment) (*protocol.Transfer, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.signedCount++
	id := protocol.TransferID{byte(l.signedCount), byte(l.signedCount >> 8)}
	l.statuses[id] = client.StatusPending
	return &protocol.Transfer{Payer: key.Public(), ID: id, Reference: reference, Payments: payments}, nil
}

func (l *fakeLedger) SubmitAndWait(_ context.Context, transfer *protocol.Transfer, _ client.Status, _ ...protocol.Token) (client.Receipt, error) {
	return l.resolveTransfer(transfer, client.StatusCommitted)
}

func (l *fakeLedger) AwaitOutcome(_ context.Context, transfer *protocol.Transfer) (client.Receipt, error) {
	return l.resolveTransfer(transfer, client.StatusExpired)
}

func (l *fakeLedger) resolveTransfer(transfer *protocol.Transfer, statusIfPending client.Status) (client.Receipt, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isPruned || l.lacksFiles(transfer) {
		return client.Receipt{Status: client.StatusPruned}, client.ErrOutcomeUnknown
	}
	if l.statuses[transfer.ID] == client.StatusPending && !l.isOffline {
		l.statuses[transfer.ID] = statusIfPending
		if statusIfPending == client.StatusCommitted {
			l.events = append(l.events, client.PaymentEvent{Transfer: transfer, Status: client.StatusCommitted})
		}
	}
	switch status := l.statuses[transfer.ID]; {
	case l.isOffline || l.dropsAnswers:
		return client.Receipt{Status: client.StatusUnknown}, client.ErrOutcomeUnknown
	case status != client.StatusCommitted:
		return client.Receipt{Status: status}, errors.New(status.String())
	}
	return client.Receipt{Status: client.StatusCommitted}, nil
}

func (*fakeLedger) GetFeedCursor(context.Context, ...protocol.Token) (protocol.FeedCursor, error) {
	return protocol.NewGenesisCursor(1), nil
}

func (l *fakeLedger) GetHistory(context.Context, protocol.Address, protocol.FeedCursor, uint32) (*client.PaymentPage, error) {
	return &client.PaymentPage{Events: l.listEvents()}, nil
}

func (l *fakeLedger) listEvents() []client.PaymentEvent {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.events)
}

func (l *fakeLedger) expirePending() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id, status := range l.statuses {
		if status == client.StatusPending {
			l.statuses[id] = client.StatusExpired
		}
	}
}

// memoryIndex is the Index of a run without concurrent ones.
type memoryIndex struct {
	GroupCounts  GroupCounts
	OtherRecords []OtherRecord
	lockErr      error
}

func (x *memoryIndex) RunLocked(_ context.Context, action func() error) error {
	if x.lockErr != nil {
		return x.lockErr
	}
	return action()
}

func (x *memoryIndex) AddRecord() ([]GroupCounts, error) { return []GroupCounts{x.GroupCounts}, nil }

func (x *memoryIndex) ListOtherRecords() ([]OtherRecord, error) { return x.OtherRecords, nil }

type fixture struct {
	Options
	memoryIndex
	t          *testing.T
	ledger     *fakeLedger
	filesystem *storagetest.MemoryFS
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, ledger: &fakeLedger{statuses: make(map[protocol.TransferID]client.Status)}, filesystem: storagetest.NewMemoryFS()}
	f.GroupCounts = GroupCounts{ByPath: storagetest.NewMemoryFS(), ByTransfer: storagetest.NewMemoryFS()}
	f.Options = Options{
		Ledger: f.ledger, Record: f.filesystem, Key: protocol.DeriveDevelopmentKey(0), FileName: "march.csv",
		Index: &f.memoryIndex, BeforeSigning: func() error { return nil },
		Networks: []protocol.NetworkID{{1}}, Timeout: time.Minute, OnProgress: func(int) {},
	}
	return f
}

func newRow(lineNumber int, payee byte, amount protocol.Amount, reference string) Row {
	return Row{LineNumber: lineNumber, Order: Order{protocol.Payment{Payee: protocol.Address{2, payee}, Amount: amount}, reference}}
}

func (f *fixture) payRows(rows ...Row) error {
	_, err := Run(f.t.Context(), rows, f.Options)
	return err
}

// requirePayments requires that the ledger has executed exactly rows.
func (f *fixture) requirePayments(rows ...Row) {
	f.t.Helper()
	expected, actual := make(map[Order]int), make(map[Order]int)
	for _, row := range rows {
		expected[row.Order]++
	}
	for _, event := range f.ledger.listEvents() {
		actual[(&attempt{transfer: event.Transfer}).getOrder()]++
	}
	require.Equal(f.t, expected, actual)
}
