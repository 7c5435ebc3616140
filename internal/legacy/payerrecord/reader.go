// Package payerrecord reads what "salvora pay" of formats 1 to 3 has stored: payment records, payout records and the payer's
// index. Their transfers have no idempotency keys, so only these files keep them from being paid again after a migration.
// It writes only the marks of a reported payment and a finished payout.
package payerrecord

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// Ledger gives the outcomes of transfers from before a migration.
type Ledger interface {
	// ResolveLegacyTransfer is that of wallet.Ledger.
	ResolveLegacyTransfer(ctx context.Context, transfer *legacy.Transfer, recorded client.Status) (client.Status, error)
}

// Contents is what a transfer asks for.
type Contents struct {
	protocol.Payment
	Reference string
}

func getContents(transfer *legacy.Transfer) Contents {
	return Contents{Payment: transfer.Payments[0], Reference: string(transfer.Reference)}
}

// Reader finds the records of one payer. It reads nothing for a network without a predecessor of formats 1 to 3.
type Reader struct {
	// IsNameNoPath tells that a name is an idempotency key, which may equal the path of any file.
	IsNameNoPath bool

	KeyPath string
	Payer   protocol.Address
	Genesis *protocol.Genesis
	Ledger  Ledger
	// OnWarning gets the error of each unreadable record that nothing connects with the command.
	OnWarning func(error)
}

// listNetworks returns the predecessors of formats 1 to 3, oldest first.
func (r *Reader) listNetworks() (networks []protocol.NetworkID) {
	for _, predecessor := range r.Genesis.Predecessors {
		if predecessor.Version <= legacy.Format3 {
			networks = append(networks, predecessor.Network)
		}
	}
	return networks
}

// resolveStatus returns StatusCommitted, StatusRejected, StatusExpired, or StatusUnknown with an error. A payment that the migration
// has lost is StatusExpired with an error. stored is the record's status. An expiry that is not isExpiryProved may be from a discarded
// migration, whose old data lacked the paid transfer.
func (r *Reader) resolveStatus(ctx context.Context, transfer *legacy.Transfer, stored client.Status, isExpiryProved bool) (client.Status, error) {
	if stored != client.StatusCommitted && stored != client.StatusRejected && !isExpiryProved {
		stored = client.StatusUnknown
	}
	status, err := r.Ledger.ResolveLegacyTransfer(ctx, transfer, stored)
	switch {
	case err != nil && stored == client.StatusCommitted && !errors.Is(err, client.ErrOutcomeUnknown):
		return client.StatusExpired, err
	case err == nil && status == client.StatusConflict:
		err = errors.New(`another transfer has used its id, so the record may be damaged; look the payment up with "salvora ledger history"`)
	}
	if err != nil {
		return client.StatusUnknown, err
	}
	return status, nil
}

// replica is one copy of the payer's index.
type replica struct {
	directory        string
	paymentDirectory string // Holds the records of single payments without a name.
	baseDirectory    string // If set, records under it have relative paths.
}

func (r *Reader) listReplicas() (replicas []replica) {
	if keyPath, err := storage.ResolvePath(r.KeyPath); err == nil {
		path := keyPath + ".payments"
		replicas = append(replicas, replica{directory: filepath.Join(path, r.Payer.String()), paymentDirectory: path, baseDirectory: filepath.Dir(keyPath)})
	}
	if directory, err := os.UserConfigDir(); err == nil {
		path := filepath.Join(directory, "salvora")
		replicas = append(replicas, replica{directory: filepath.Join(path, "payouts", r.Payer.String()), paymentDirectory: filepath.Join(path, "payments")})
	}
	for _, directory := range slices.Compact([]string{cmp.Or(os.Getenv("TMPDIR"), "/var/tmp"), os.TempDir()}) {
		if path := filepath.Join(directory, fmt.Sprintf("salvora-payments-%d", os.Getuid())); storage.IsAbsentOrPrivateDirectory(path) {
			replicas = append(replicas, replica{directory: filepath.Join(path, r.Payer.String()), paymentDirectory: path})
		}
	}
	return replicas
}

// isVisible is false for a replica in a directory that this user cannot enter, and which is thus another user's.
func (r replica) isVisible() bool {
	_, err := os.Stat(r.paymentDirectory)
	if err != nil {
		_, err = os.Stat(r.directory)
	}
	return err == nil
}

// getEntryPath returns the common prefix of the files in subdirectory that describe the record at recordPath.
func (r replica) getEntryPath(subdirectory, recordPath string) string {
	if relative, err := filepath.Rel(r.baseDirectory, recordPath); err == nil && filepath.IsLocal(relative) {
		recordPath = relative
	}
	return filepath.Join(r.directory, subdirectory, fmt.Sprintf("%x", sha256.Sum256([]byte(recordPath))))
}

// readPath returns the record's path in the file name of the replica.
func (r replica) readPath(name string) (string, error) {
	path, err := os.ReadFile(filepath.Join(r.directory, name))
	if err != nil || filepath.IsAbs(string(path)) {
		return string(path), err
	}
	return filepath.Join(r.baseDirectory, string(path)), nil
}

// listRecordPaths returns where a release has stored the record that the user named path. Formats 1 and 2 removed ".." before
// they resolved symbolic links.
func listRecordPaths(path string) (paths []string, err error) {
	for _, candidate := range []string{path, filepath.Clean(path)} {
		if resolved, err := storage.ResolvePath(candidate); err == nil {
			paths = append(paths, resolved)
		} else if !storage.IsAbsent(err) {
			return nil, err
		}
	}
	return slices.Compact(paths), nil
}
