package wallet

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/gofrs/flock"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	recordPrefix = "salvora-payment-"
	markerSuffix = ".pending"
)

// Store keeps the default records, of payments for which the user has named none.
//
// A record has a marker file until a command has reported its outcome. The command that creates the record holds an
// exclusive lock on the marker, so an unlocked marker identifies an abandoned payment.
//
// Each record is written both beside the key file and in the user's configuration directory, because a container
// loses its home directory and a key file can be copied. A temporary directory is used only if neither is writable.
type Store struct {
	directories, temporaryDirectories []string
	markers                           []*flock.Flock // From CreatePayment.
}

// NewStore returns the Store for the key file at keyPath. The caller must Close it.
func NewStore(keyPath string) *Store {
	s := new(Store)
	if path, err := filepath.EvalSymlinks(keyPath); err == nil {
		if path, err = filepath.Abs(path); err == nil {
			s.directories = append(s.directories, path+".payments")
		}
	}
	if path, err := os.UserConfigDir(); err == nil {
		s.directories = append(s.directories, filepath.Join(path, "salvora", "payments"))
	}
	// Unlike /tmp, /var/tmp survives a reboot.
	for _, path := range slices.Compact([]string{cmp.Or(os.Getenv("TMPDIR"), "/var/tmp"), os.TempDir()}) {
		path = filepath.Join(path, fmt.Sprintf("salvora-payments-%d", os.Getuid()))
		// Other users must be unable to replace a record.
		if info, err := os.Lstat(path); err != nil || info.IsDir() && info.Mode().Perm()&0o022 == 0 {
			s.temporaryDirectories = append(s.temporaryDirectories, path)
		}
	}
	return s
}

// IsDefaultRecord reports whether path has the file name of a record in a Store.
func IsDefaultRecord(path string) bool {
	hashPattern := strings.Repeat("[0-9a-f]", 2*len(protocol.TransferID{}))
	matches, _ := filepath.Match(recordPrefix+hashPattern+"*.json", filepath.Base(path)) // The pattern is valid.
	return matches
}

// getRecordPrefix is the same for all transfers on network with the payer, payments and reference of transfer.
func getRecordPrefix(transfer *protocol.Transfer, network protocol.NetworkID) string {
	hash := (&protocol.Transfer{Network: network, Payer: transfer.Payer, Payments: transfer.Payments, Reference: transfer.Reference}).BodyHash()
	return fmt.Sprintf("%s%x-", recordPrefix, hash[:len(transfer.ID)])
}

func getRecordName(transfer *protocol.Transfer) string {
	return fmt.Sprintf("%s%s.json", getRecordPrefix(transfer, transfer.Network), transfer.ID)
}

func (s *Store) listDirectories() []string {
	return slices.Concat(s.directories, s.temporaryDirectories)
}

// FindAbandoned returns the path of an abandoned record on one of networks with the payer, payments and reference
// of transfer, or "" if there is none.
func (s *Store) FindAbandoned(transfer *protocol.Transfer, networks []protocol.NetworkID) (string, error) {
	for _, directory := range s.listDirectories() {
		entries, err := os.ReadDir(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.ENOTDIR) {
			return "", err
		}
		for _, entry := range entries {
			name, isMarker := strings.CutSuffix(entry.Name(), markerSuffix)
			isEqual := func(network protocol.NetworkID) bool {
				return strings.HasPrefix(name, getRecordPrefix(transfer, network))
			}
			if !isMarker || !slices.ContainsFunc(networks, isEqual) {
				continue
			}
			path := filepath.Join(directory, name)
			if isAbandoned, err := checkAbandoned(path); isAbandoned || err != nil && !errors.Is(err, fs.ErrNotExist) {
				return path, err
			}
		}
	}
	return "", nil
}

// checkAbandoned takes a shared lock, so that concurrent checks do not mistake each other for the record's creator.
func checkAbandoned(recordPath string) (bool, error) {
	marker := flock.New(recordPath+markerSuffix, flock.SetFlag(os.O_RDONLY))
	defer marker.Close()
	if isLocked, err := marker.TryRLock(); !isLocked {
		return false, err
	}
	_, err := os.Stat(recordPath) // Without a record, the creator has sent nothing or has finished.
	return err == nil, err
}

// CreatePayment stores transfer in a new record. isTemporary tells that it is only in a temporary directory.
func (s *Store) CreatePayment(transfer *protocol.Transfer) (payment *Payment, isTemporary bool, err error) {
	for index, directory := range s.listDirectories() {
		if payment != nil && index >= len(s.directories) {
			break
		}
		stored := &Payment{path: filepath.Join(directory, getRecordName(transfer)), transfer: transfer}
		if createErr := s.createRecord(stored); createErr != nil {
			err = errors.Join(err, createErr)
		} else if payment == nil {
			payment, isTemporary = stored, index >= len(s.directories)
		}
	}
	if payment == nil {
		return nil, false, fmt.Errorf("create the default payment record: %w", err)
	}
	return payment, isTemporary, nil
}

func (s *Store) createRecord(payment *Payment) error {
	if err := storage.CreateDirectory(filepath.Dir(payment.path)); err != nil {
		return err
	}
	marker := flock.New(payment.path + markerSuffix)
	if err := marker.Lock(); err != nil {
		return err
	}
	s.markers = append(s.markers, marker)
	return payment.writeRecord() // It syncs the directory, and so the marker.
}

// MarkReported records that the user knows the final outcome of transfer. It deletes a record from CreatePayment.
// A resumed one stays, because the user has named it.
func (s *Store) MarkReported(transfer *protocol.Transfer) (err error) {
	var paths []string
	for _, marker := range s.markers {
		paths = append(paths, strings.TrimSuffix(marker.Path(), markerSuffix))
	}
	for _, directory := range s.listDirectories() {
		paths = append(paths, filepath.Join(directory, getRecordName(transfer)+markerSuffix))
	}
	for _, path := range paths {
		if _, statErr := os.Lstat(path); statErr == nil {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// Close abandons the payment from CreatePayment, unless MarkReported has been called.
func (s *Store) Close() (err error) {
	for _, marker := range s.markers {
		err = errors.Join(err, marker.Close())
	}
	return err
}
