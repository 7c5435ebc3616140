package wallet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const lockFileName = "LOCK"

// Index lists the payment and payout records of one payer, and so reveals the loss of one. A command decides
// whether to sign a transfer, and stores that transfer, within one call of RunLocked.
//
// It has one replica beside the key file and one in the user's configuration directory, because a container loses its
// home directory and a key file can be copied. A temporary directory is written only if neither is writable.
type Index struct {
	// Replicas is in the order of locking, which is the same in all commands.
	Replicas []Replica
}

// Replica is one copy of an Index.
type Replica struct {
	Directory  string
	IsWritable bool

	rootDirectory    string
	paymentDirectory string // Holds the default records of single payments.
	baseDirectory    string // If set, records under it have relative paths, so that they can move with the replica.
	isTemporary      bool
}

// GetPayerDirectory returns the Replica.Directory of payer under configDirectory.
func GetPayerDirectory(configDirectory string, payer protocol.Address) string {
	return filepath.Join(configDirectory, "salvora", "payouts", payer.String())
}

// OpenIndex returns the Index of payer, whose key file is at keyPath, and creates the replicas that it can.
func OpenIndex(keyPath string, payer protocol.Address) (*Index, error) {
	replicas, err := listReplicas(keyPath, payer)
	if err != nil {
		return nil, err
	}
	x := new(Index)
	for _, replica := range replicas {
		x.addReplica(replica)
	}
	return x, nil
}

// listReplicas returns where the replicas may be.
func listReplicas(keyPath string, payer protocol.Address) ([]Replica, error) {
	keyPath, err := storage.ResolvePath(keyPath)
	if err != nil {
		return nil, err
	}
	path := keyPath + ".payments"
	replicas := []Replica{{rootDirectory: path, Directory: filepath.Join(path, payer.String()), paymentDirectory: path, baseDirectory: filepath.Dir(keyPath)}}
	if directory, err := os.UserConfigDir(); err == nil {
		path = filepath.Join(directory, "salvora")
		replicas = append(replicas, Replica{rootDirectory: path, Directory: GetPayerDirectory(directory, payer), paymentDirectory: filepath.Join(path, "payments")})
	}
	// Unlike /tmp, /var/tmp survives a reboot.
	for _, directory := range slices.Compact([]string{cmp.Or(os.Getenv("TMPDIR"), "/var/tmp"), os.TempDir()}) {
		path = filepath.Join(directory, fmt.Sprintf("salvora-payments-%d", os.Getuid()))
		// Other users must be unable to replace a record.
		if info, err := os.Lstat(path); err != nil || info.IsDir() && info.Mode().Perm()&0o022 == 0 && isOwnedByUser(info) {
			replicas = append(replicas, Replica{rootDirectory: path, Directory: filepath.Join(path, payer.String()), paymentDirectory: path, isTemporary: true})
		}
	}
	return replicas, nil
}

func isOwnedByUser(info fs.FileInfo) bool {
	status, ok := info.Sys().(*syscall.Stat_t)
	return ok && int(status.Uid) == os.Getuid()
}

// addReplica omits a replica whose rootDirectory cannot exist for this user. It keeps one that exists but is
// unreadable, so that reading the index fails.
func (x *Index) addReplica(replica Replica) {
	info, err := os.Stat(replica.rootDirectory)
	if err == nil && !info.IsDir() || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ENAMETOOLONG) {
		return
	}
	if (!replica.isTemporary || !x.IsWritable()) && storage.CreateDirectory(replica.Directory) == nil {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		lock, err := storage.LockFile(ctx, filepath.Join(replica.Directory, lockFileName))
		replica.IsWritable = errors.Is(err, storage.ErrLocked) || err == nil && lock.Close() == nil
	}
	x.Replicas = append(x.Replicas, replica)
}

// IsWritable reports whether any replica is.
func (x *Index) IsWritable() bool {
	return slices.ContainsFunc(x.Replicas, func(replica Replica) bool { return replica.IsWritable })
}

// RunLocked calls action with the payer's lock, for which it waits until ctx ends. action must not wait for the network.
func (x *Index) RunLocked(ctx context.Context, action func() error) error {
	for _, replica := range x.Replicas {
		if !replica.IsWritable {
			continue
		}
		lock, err := storage.LockFile(ctx, filepath.Join(replica.Directory, lockFileName))
		if errors.Is(err, storage.ErrLocked) {
			return fmt.Errorf("%w\nLet the payer's other pay commands continue or end them, and repeat this one", err)
		} else if err != nil {
			return err
		}
		defer lock.Close()
	}
	return action()
}

// EncodePath returns the form in which the replica stores recordPath, which is from storage.ResolvePath.
func (r Replica) EncodePath(recordPath string) string {
	if relative, err := filepath.Rel(r.baseDirectory, recordPath); err == nil && filepath.IsLocal(relative) {
		return relative
	}
	return recordPath
}

// DecodePath is the inverse of EncodePath.
func (r Replica) DecodePath(storedPath string) string {
	if filepath.IsAbs(storedPath) {
		return storedPath
	}
	return filepath.Join(r.baseDirectory, storedPath)
}

// GetEntryPath returns the common prefix of the files in subdirectory that describe the record at recordPath.
func (r Replica) GetEntryPath(subdirectory, recordPath string) string {
	return filepath.Join(r.Directory, subdirectory, fmt.Sprintf("%x", sha256.Sum256([]byte(r.EncodePath(recordPath)))))
}

// ResolveLegacyPath returns where releases of formats 1 and 2 stored the record that the user named recordPath.
// They removed ".." before they resolved symbolic links. It returns "" if that path does not exist.
func ResolveLegacyPath(recordPath string) (string, error) {
	recordPath = filepath.Clean(recordPath)
	if _, err := os.Stat(recordPath); errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return "", nil
	}
	return storage.ResolvePath(recordPath)
}
