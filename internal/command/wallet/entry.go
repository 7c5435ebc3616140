package wallet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// getEntryPath returns the path of the named record's entry in replica, which is a copy of the record. The
// path depends on the order too, so the name of a deleted record is free for a different payment.
func (s *Store) getEntryPath(replica Replica, network protocol.NetworkID) string {
	return fmt.Sprintf("%s-%s.json", replica.GetEntryPath("payments", s.path), hashOrder(s.request.Unsigned, network))
}

// checkEntries fails if the index has a transfer for the named record other than that of stored, which may be nil.
func (s *Store) checkEntries(stored *Payment) error {
	for _, replica := range s.index.Replicas {
		for _, network := range s.request.Networks {
			entry, err := readRecord(s.getEntryPath(replica, network))
			if err != nil && stored == nil { // Resuming a record cannot pay twice, even with an unreadable index.
				return fmt.Errorf("read the payer's index: %w", err)
			}
			if entry != nil && (stored == nil || stored.transfer.ID != entry.transfer.ID) {
				return fmt.Errorf("the record %q was deleted, emptied or replaced, and its transfer %s may be paid\n"+
					"To resume that payment, copy %q to the record. To pay again, name another --record", s.path, entry.transfer.ID, entry.path)
			}
		}
	}
	return nil
}

// updateEntries adds the named record of payment to the index, or removes it if payment has failed, so that the
// user can delete the record and try again. One replica suffices.
func (s *Store) updateEntries(ctx context.Context, payment *Payment) (err error) {
	if IsDefaultRecord(payment.path) {
		return nil
	}
	isUpdated := false
	for _, replica := range s.index.Replicas {
		if replica.IsWritable {
			updateErr := updateEntry(ctx, s.getEntryPath(replica, payment.transfer.Network), payment)
			isUpdated, err = isUpdated || updateErr == nil, errors.Join(err, updateErr)
		}
	}
	if isUpdated || err == nil {
		return nil
	}
	return fmt.Errorf("write the payer's index: %w", err)
}

func updateEntry(ctx context.Context, path string, payment *Payment) error {
	switch entry, err := readRecord(path); {
	case err != nil:
		return err
	case entry != nil && payment.hasFailed() && entry.transfer.ID == payment.transfer.ID:
		return os.Remove(path)
	case entry != nil || payment.hasFailed():
		return nil
	}
	if err := storage.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return payment.writeRecord(ctx, path, nil)
}
