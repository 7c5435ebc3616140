package wallet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// Request describes the payment that a command asks for.
type Request struct {
	// Unsigned has the payer, the payments and the reference.
	Unsigned *protocol.Transfer
	// Networks is Ledger.Networks.
	Networks []protocol.NetworkID
	// RecordPath is empty for a default record.
	RecordPath string
	// IsNew skips the search for an equal payment in another record.
	IsNew bool
}

func (r *Request) matchesTransfer(transfer *protocol.Transfer) bool {
	return slices.Contains(r.Networks, transfer.Network) && r.matchesOrder(transfer)
}

func (r *Request) matchesOrder(transfer *protocol.Transfer) bool {
	return transfer.Payer == r.Unsigned.Payer && slices.Equal(transfer.Payments, r.Unsigned.Payments) && bytes.Equal(transfer.Reference, r.Unsigned.Reference)
}

// Store decides whether a Request is a new payment or resumes a recorded one.
type Store struct {
	index   *Index
	request Request
	path    string     // Request.RecordPath, resolved.
	markers []*os.File // Of the default record that OpenPayment created.
}

// NewStore returns the Store for request. The caller must Close it.
func NewStore(index *Index, request Request) (s *Store, err error) {
	s = &Store{index: index, request: request}
	if request.RecordPath != "" {
		if s.path, err = storage.ResolvePath(request.RecordPath); err != nil {
			return nil, fmt.Errorf("payment record %s: %w", request.RecordPath, err)
		}
	}
	return s, nil
}

// FindPayment is OpenPayment, but returns nil instead of creating a payment.
func (s *Store) FindPayment(ctx context.Context) (*Payment, error) { return s.OpenPayment(ctx, nil) }

// OpenPayment returns the recorded payment, or else stores the transfer of signTransfer in a new record. Either is
// durable and may be sent. The error wraps client.ErrOutcomeUnknown if another command may have made the payment.
func (s *Store) OpenPayment(ctx context.Context, signTransfer func() (*protocol.Transfer, error)) (payment *Payment, err error) {
	isUnrecorded := false
	err = s.index.RunLocked(ctx, func() (err error) {
		if payment, err = s.findRecord(); err == nil && payment == nil && signTransfer != nil {
			if payment, err = s.createRecord(ctx, signTransfer); errors.Is(err, errRecordChanged) {
				if stored, findErr := s.findRecord(); stored != nil || findErr != nil {
					payment, err = stored, findErr
				}
			} else {
				isUnrecorded = err != nil
			}
		}
		if err != nil || payment == nil {
			return err
		}
		if payment.result != nil { // Nothing will be sent, so a failure to index the record must not hide its result.
			_ = s.updateEntries(ctx, payment)
			return nil
		}
		if payment.IsResumed { // Its creator may have been killed before it synced the directory.
			if err := storage.SyncParentDirectory(payment.path); err != nil {
				return err
			}
		}
		return s.updateEntries(ctx, payment)
	})
	switch {
	case err == nil:
		return payment, nil
	case errors.Is(err, ErrNotPaid):
		return nil, err
	case isUnrecorded:
		return nil, fmt.Errorf("nothing was sent: %w", err)
	case errors.Is(err, fs.ErrPermission):
		err = fmt.Errorf("%w\nIt may hold an interrupted payment. Give this user access to it, such as with chown -R, and repeat the command", err)
	}
	return nil, fmt.Errorf("%w: this command sent nothing: %w", client.ErrOutcomeUnknown, err)
}

// findRecord returns neither a payment nor an error only if the request is a new payment.
func (s *Store) findRecord() (*Payment, error) {
	if s.path != "" {
		if payment, err := s.readNamedRecord(); payment != nil || err != nil {
			return payment, err
		}
	}
	if s.request.IsNew {
		return nil, nil
	}
	for _, findPath := range []func() (string, error){s.findAbandoned, s.findLegacyDefaultRecord, s.findLegacyNamedRecord} {
		if path, err := findPath(); err != nil {
			return nil, err
		} else if path != "" {
			return nil, fmt.Errorf("an equal payment was interrupted, and may be paid\nTo resume that payment, pass --record %q. To pay again, pass --new", path)
		}
	}
	return nil, nil
}

func (s *Store) readNamedRecord() (*Payment, error) {
	payment, err := readRecord(s.path)
	switch {
	case err != nil:
		return nil, err
	case payment == nil && IsDefaultRecord(s.path):
		return nil, fmt.Errorf("the default record %q is missing or empty, and its payment may be paid\nTo pay again, pass --new without --record", s.path)
	}
	if err := s.checkEntries(payment); err != nil {
		return nil, err
	}
	if payment != nil && !s.request.matchesTransfer(payment.transfer) {
		if s.request.matchesOrder(payment.transfer) {
			return nil, fmt.Errorf("payment record %s holds this payment on network %s, which the genesis does not list\n"+
				"If the network has moved, install its new genesis. For a payment on another network, name another --record", s.path, payment.transfer.Network)
		}
		return nil, fmt.Errorf("%w: payment record %s holds a transfer with another network, payer, payee, amount or reference", ErrNotPaid, s.path)
	}
	return payment, nil
}

func (s *Store) createRecord(ctx context.Context, signTransfer func() (*protocol.Transfer, error)) (*Payment, error) {
	transfer, err := signTransfer()
	if err != nil {
		return nil, err
	}
	if s.path == "" {
		return s.createDefaultRecord(ctx, transfer)
	}
	payment := &Payment{path: s.path, transfer: transfer}
	return payment, payment.writeRecord(ctx, s.path, nil)
}

// Complete sends the transfer of payment until it is settled, has failed, or ctx ends, unless the record has a final
// result already. Check the Result even if there is an error, which only means that it was not recorded.
func (s *Store) Complete(ctx context.Context, payment *Payment, ledger *Ledger, after ...protocol.Token) (*Result, error) {
	if payment.result != nil && !payment.isResultStale(ledger.Networks) {
		result := *payment.result
		if ledger.IsPredecessor(payment.transfer.Network) { // A read would wait for the heights of the stopped network.
			result.Tokens = nil
		}
		if result.Status == client.StatusExpired.String() && ledger.IsPaidBeforeMigration(ctx, payment.transfer) {
			result.Status, result.Reason = client.StatusSettled.String(), ""
		}
		if result.CheckPaid() == nil && ledger.IsLost(payment.transfer) {
			result.Status, result.RootHeight = client.StatusExpired.String(), 0
			result.Reason = "the network has moved to a genesis from before this payment; to pay again, name another --record"
		}
		return &result, nil
	}
	result := newResult(ledger.SubmitAndWait(ctx, payment.transfer, client.StatusSettled, after...))
	if !result.IsFinal {
		return result, nil
	}
	if ledger.IsPredecessor(payment.transfer.Network) {
		payment.resultNetwork = &ledger.Networks[len(ledger.Networks)-1]
	}
	return result, s.writeResult(ctx, payment, result)
}

// writeResult stores a final result. The ledger prunes outcomes, so only the record can answer a much later retry.
func (s *Store) writeResult(ctx context.Context, payment *Payment, result *Result) error {
	hadFailed := payment.hasFailed()
	payment.result = result
	if err := payment.writeRecord(ctx, payment.path, payment.transfer); err != nil || !hadFailed && !payment.hasFailed() {
		return err
	}
	return s.index.RunLocked(ctx, func() error { return s.updateEntries(ctx, payment) })
}
