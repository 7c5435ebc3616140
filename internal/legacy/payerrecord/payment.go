package payerrecord

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	paymentVersion  = 1
	maxPaymentBytes = 1 << 20
	// migrationReason is the reason of each failure that an earlier release took from a migration's files.
	migrationReason = "the transfer was signed before the network's migration"
)

// ErrOtherPayment reports a name whose record holds a different payment.
var ErrOtherPayment = errors.New("the record holds a transfer with another payer, payee, amount or reference")

var errOtherFile = errors.New("it has other contents")

// paymentFile is the JSON content of a payment record.
type paymentFile struct {
	Version  int    `json:"payment_version"`
	Transfer []byte `json:"transfer"`
	Result   *struct {
		Status string `json:"status"`
		Reason string `json:"reason"`
	} `json:"result"`
	// ResultNetwork is set if Result is from the files of a migration, and is the network of their genesis.
	ResultNetwork *protocol.NetworkID `json:"result_network"`
}

// Payment is the record of a single payment.
type Payment struct {
	Transfer *legacy.Transfer

	reader *Reader
	path   string
	file   paymentFile
}

// readText returns nothing for a path that is absent or no regular file. Opening a named pipe would block.
func readText(path string) ([]byte, error) {
	if info, err := os.Stat(path); storage.IsAbsent(err) || err == nil && !info.Mode().IsRegular() {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxPaymentBytes))
}

// mayBeRecord reports whether data is a payment record, or what truncation or a power loss has left of one.
func mayBeRecord(data []byte) bool {
	const firstKey = "payment_version"
	return bytes.Contains(data, []byte(firstKey)) || strings.HasPrefix(firstKey, string(bytes.Trim(data, "\x00{\" \t\n")))
}

// readPayment returns nil for a missing or empty file.
func (r *Reader) readPayment(path string) (*Payment, error) {
	data, err := readText(path)
	if err != nil || len(data) == 0 {
		return nil, err
	}
	p := &Payment{Transfer: new(legacy.Transfer), reader: r, path: path}
	if err = json.Unmarshal(data, &p.file); err == nil && p.file.Version != paymentVersion {
		err = fmt.Errorf("payment_version is %d, expected %d", p.file.Version, paymentVersion)
	}
	if err == nil {
		err = codec.Decode(p.file.Transfer, p.Transfer)
	}
	if err == nil && len(p.Transfer.Payments) != 1 {
		err = fmt.Errorf("its transfer has %d payments, expected 1", len(p.Transfer.Payments))
	}
	if err != nil && !mayBeRecord(data) {
		err = fmt.Errorf("%w: %w", errOtherFile, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is no valid payment record: %w", path, err)
	}
	return p, nil
}

func (r *Reader) matchesTransfer(transfer *legacy.Transfer, contents Contents) bool {
	return transfer.Payer == r.Payer && len(transfer.Payments) == 1 && getContents(transfer) == contents && slices.Contains(r.listNetworks(), transfer.Network)
}

// FindPayment returns the record that the user has named path, or nil. If that record is lost, its copy in the index serves.
func (r *Reader) FindPayment(path string, contents Contents) (*Payment, error) {
	if path == "" || len(r.listNetworks()) == 0 {
		return nil, nil
	}
	paths, err := listRecordPaths(path)
	if err != nil {
		return nil, err
	}
	var refusal error
	for _, path := range paths {
		stored, err := r.readPayment(path)
		if r.IsNameNoPath && errors.Is(err, errOtherFile) {
			err = nil
		}
		indexed, indexErr := r.findIndexedPayment(path, contents)
		switch {
		case indexed != nil && (stored == nil || stored.Transfer.ID != indexed.Transfer.ID):
			return indexed, nil
		case stored != nil && r.matchesTransfer(stored.Transfer, contents):
			return stored, nil
		case refusal != nil:
		case err != nil || indexErr != nil:
			refusal = fmt.Errorf("%w\nAn earlier release may have paid this name. Restore the file, or delete it if it is no record or \"salvora ledger history\" lacks the payment", errors.Join(err, indexErr))
		case stored != nil && stored.Transfer.Payer == r.Payer && getContents(stored.Transfer) == contents:
			refusal = fmt.Errorf("%s holds this payment on network %s, which the genesis does not list\nFor a payment on this network, use another name", path, stored.Transfer.Network)
		case stored != nil:
			refusal = fmt.Errorf("%s: %w", path, ErrOtherPayment)
		case isDefaultRecord(path):
			refusal = fmt.Errorf("the default record %q is missing or empty, and its payment may be paid\nTo pay again, pass --new without --record", path)
		}
	}
	return nil, refusal
}

// findIndexedPayment returns the index's copy of the record at recordPath, if that had contents.
func (r *Reader) findIndexedPayment(recordPath string, contents Contents) (_ *Payment, err error) {
	for _, replica := range r.listReplicas() {
		for _, network := range r.listNetworks() {
			entry, readErr := r.readPayment(fmt.Sprintf("%s-%s.json", replica.getEntryPath("payments", recordPath), r.hashContents(contents, network)))
			if entry != nil {
				return entry, nil
			}
			if replica.isVisible() {
				err = errors.Join(err, readErr)
			}
		}
	}
	return nil, err
}

// hashContents returns the part of a file name that identifies the payer's transfers on network with contents.
func (r *Reader) hashContents(contents Contents, network protocol.NetworkID) string {
	transfer := legacy.Transfer{Network: network, Payer: r.Payer, Payments: []protocol.Payment{contents.Payment}, Reference: []byte(contents.Reference)}
	hash := transfer.BodyHash()
	return fmt.Sprintf("%x", hash[:len(transfer.ID)])
}

// GetName returns the idempotency key under which the payment continues. Each copy of a default record gives the same.
func (p *Payment) GetName(givenName string) string {
	if isDefaultRecord(p.path) {
		return filepath.Base(p.path)
	}
	return givenName
}

// HasResult reports whether a command has stored a final outcome, on which the user may have acted.
func (p *Payment) HasResult() bool { return p.file.Result != nil }

// GetStatus returns StatusCommitted, StatusRejected, StatusExpired, or StatusUnknown with an error. A lost payment is
// StatusExpired with an error.
func (p *Payment) GetStatus(ctx context.Context) (client.Status, error) {
	stored, isExpiryProved := client.StatusUnknown, false
	if result := p.file.Result; result != nil {
		stored = map[string]client.Status{
			"settled": client.StatusCommitted, "committed": client.StatusCommitted, "rejected": client.StatusRejected, "expired": client.StatusExpired,
		}[result.Status]
		if isExpiryProved = !strings.Contains(result.Reason, migrationReason); p.file.ResultNetwork != nil {
			isExpiryProved = slices.Contains(p.reader.listNetworks(), *p.file.ResultNetwork)
		}
	}
	return p.reader.resolveStatus(ctx, p.Transfer, stored, stored == client.StatusExpired && isExpiryProved)
}
