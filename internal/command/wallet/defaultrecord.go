package wallet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// A default record is that of a payment for which the user has named none. Each replica of the Index holds a copy.
// It has a marker file from before its transfer is sent until a command has reported its outcome. The command that
// creates the record holds an exclusive lock on the marker, so an unlocked marker identifies an abandoned payment.
const (
	recordPrefix = "salvora-payment-"
	markerSuffix = ".pending"
)

var idPattern = strings.Repeat("[0-9a-f]", 2*len(protocol.TransferID{}))

// IsDefaultRecord reports whether path has the file name of a default record.
func IsDefaultRecord(path string) bool {
	matches, _ := filepath.Match(recordPrefix+idPattern+"*.json", filepath.Base(path)) // The pattern is valid.
	return matches
}

// hashOrder is the same for all transfers on network with the payer, payments and reference of transfer.
func hashOrder(transfer *protocol.Transfer, network protocol.NetworkID) string {
	hash := (&protocol.Transfer{Network: network, Payer: transfer.Payer, Payments: transfer.Payments, Reference: transfer.Reference}).BodyHash()
	return fmt.Sprintf("%x", hash[:len(transfer.ID)])
}

func getRecordName(transfer *protocol.Transfer) string {
	return fmt.Sprintf("%s%s-%s.json", recordPrefix, hashOrder(transfer, transfer.Network), transfer.ID)
}

// findAbandoned returns the path of an abandoned record that matches the request, or "" if there is none.
// It fails if there are such records, but no copy of them is readable.
func (s *Store) findAbandoned() (string, error) {
	var searchErr error
	for _, replica := range s.index.Replicas {
		names, err := storage.NewUnlockedDirectory(replica.paymentDirectory).List(".")
		searchErr = errors.Join(searchErr, err)
		for _, name := range names {
			name, isMarker := strings.CutSuffix(name, markerSuffix)
			isEqual := func(network protocol.NetworkID) bool {
				return strings.HasPrefix(name, recordPrefix+hashOrder(s.request.Unsigned, network))
			}
			if !isMarker || !slices.ContainsFunc(s.request.Networks, isEqual) {
				continue
			}
			path := filepath.Join(replica.paymentDirectory, name)
			isAbandoned, err := checkAbandoned(path)
			if isAbandoned {
				return path, nil
			}
			searchErr = errors.Join(searchErr, err)
		}
	}
	return "", searchErr
}

// MayHaveAbandonedPayment reports whether an abandoned default record has the payments and the reference of order, or
// is unreadable. It ignores the payer and the network, for a command that cannot read its key or its genesis.
func MayHaveAbandonedPayment(keyPath string, order *protocol.Transfer) bool {
	replicas, err := listReplicas(keyPath, protocol.Address{})
	if err != nil { // The other replicas do not depend on the key's path.
		replicas, _ = listReplicas(".", protocol.Address{})
	}
	paths := listLegacyDefaultRecords()
	for _, replica := range replicas {
		paths = append(paths, listAbandonedRecords(replica)...)
	}
	return slices.ContainsFunc(paths, func(path string) bool {
		payment, _ := readRecord(path)
		return payment == nil || slices.Equal(payment.transfer.Payments, order.Payments) && bytes.Equal(payment.transfer.Reference, order.Reference)
	})
}

func checkAbandoned(recordPath string) (bool, error) {
	marker := flock.New(recordPath+markerSuffix, flock.SetFlag(os.O_RDONLY))
	defer marker.Close()
	isLocked, err := marker.TryRLock()
	if isLocked {
		_, err = os.Stat(marker.Path()) // A creator that has finished removes the marker before it unlocks it.
	}
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil || !isLocked {
		return false, err
	}
	payment, err := readRecord(recordPath)
	if payment == nil && err == nil {
		err = fmt.Errorf("an equal payment was interrupted and may be paid, but its record is missing or empty\nTo pay again, pass --new or delete %q", marker.Path())
	}
	return payment != nil, err
}

// createDefaultRecord stores transfer in each writable replica. One suffices.
func (s *Store) createDefaultRecord(ctx context.Context, transfer *protocol.Transfer) (payment *Payment, err error) {
	for _, replica := range s.index.Replicas {
		if payment != nil && replica.isTemporary {
			break
		}
		stored := &Payment{IsTemporary: replica.isTemporary, path: filepath.Join(replica.paymentDirectory, getRecordName(transfer)), transfer: transfer}
		if createErr := s.createMarkedRecord(ctx, stored); createErr != nil {
			err = errors.Join(err, createErr)
		} else if payment == nil {
			payment = stored
		}
	}
	if payment == nil {
		return nil, errors.Join(err, errors.New("cannot create the default payment record; name a file on persistent storage with --record"))
	}
	return payment, nil
}

func (s *Store) createMarkedRecord(ctx context.Context, payment *Payment) error {
	if err := storage.CreateDirectory(filepath.Dir(payment.path)); err != nil {
		return err
	}
	if err := payment.writeRecord(ctx, payment.path, nil); err != nil {
		return err
	}
	marker, err := storage.LockFile(ctx, payment.path+markerSuffix)
	if err != nil {
		return err
	}
	s.markers = append(s.markers, marker)
	return storage.SyncParentDirectory(marker.Name())
}

// MarkReported records that the user knows the final outcome of payment. It deletes a default record that this Store
// created. A resumed one stays, because the user has named it.
func (s *Store) MarkReported(payment *Payment) error {
	var paths []string
	for _, replica := range s.index.Replicas {
		paths = append(paths, filepath.Join(replica.paymentDirectory, getRecordName(payment.transfer)+markerSuffix))
	}
	for _, marker := range s.markers {
		paths = append(paths, strings.TrimSuffix(marker.Name(), markerSuffix))
	}
	for _, path := range paths {
		if _, err := os.Lstat(path); err != nil {
			continue
		}
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	return markLegacyRecordReported(payment.path)
}

// Close abandons the default record that this Store created, unless MarkReported has been called.
func (s *Store) Close() (err error) {
	for _, marker := range s.markers {
		err = errors.Join(err, marker.Close())
	}
	return err
}
