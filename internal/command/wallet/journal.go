package wallet

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	journalSuffix  = ".journal"
	debitsFileName = "debits"
	namesDirectory = "names"
)

// Journal is a payer's disposable directory. It caches the payer's debits for client.Payer, and remembers how earlier commands
// named their payments. No named payment is paid twice if it is deleted or rolled back.
type Journal struct {
	// Directory is empty if no location is writable.
	Directory string

	payer protocol.Address
	roots []string
	// readOnlyDirectories are the locations that would be preferred to Directory if they were writable.
	readOnlyDirectories []string
}

// listJournalRoots returns the directories that may hold a journal for each payer, in the order of preference. A container
// loses its home directory, and a key file's directory may be read-only.
func listJournalRoots(keyPath string) (roots []string) {
	if path, err := storage.ResolvePath(keyPath); err == nil {
		roots = append(roots, path+journalSuffix)
	}
	if directory, err := os.UserConfigDir(); err == nil {
		roots = append(roots, filepath.Join(directory, "salvora", "journals"))
	}
	return roots
}

// getTemporaryRoot returns the root for a user who can write no other, or "" if another user could replace its files.
func getTemporaryRoot() string {
	// Unlike /tmp, /var/tmp survives a reboot.
	path := filepath.Join(cmp.Or(os.Getenv("TMPDIR"), "/var/tmp"), fmt.Sprintf("salvora-journals-%d", os.Getuid()))
	if !storage.IsAbsentOrPrivateDirectory(path) {
		return ""
	}
	return path
}

// OpenJournal returns the journal of payer, whose key file is at keyPath, and creates it in the first writable location.
func OpenJournal(keyPath string, payer protocol.Address) *Journal {
	j := &Journal{payer: payer, roots: listJournalRoots(keyPath)}
	for _, root := range j.listAllRoots() {
		directory := filepath.Join(root, payer.String())
		if storage.CreateDirectory(directory) == nil && appendFile(filepath.Join(directory, debitsFileName), nil) == nil {
			j.Directory = directory
			break
		}
		j.readOnlyDirectories = append(j.readOnlyDirectories, directory)
	}
	return j
}

// ListDirectories returns each location of the journal, in the order of preference. One may be read-only or full.
func (j *Journal) ListDirectories() (directories []string) {
	for _, root := range j.listAllRoots() {
		directories = append(directories, filepath.Join(root, j.payer.String()))
	}
	return directories
}

func (j *Journal) listAllRoots() []string {
	if root := getTemporaryRoot(); root != "" {
		return append(j.roots[:len(j.roots):len(j.roots)], root)
	}
	return j.roots
}

func appendFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// ReadRecords implements client.Journal.
func (j *Journal) ReadRecords() (records [][]byte, err error) {
	var text []byte
	if j.Directory != "" {
		text, err = os.ReadFile(filepath.Join(j.Directory, debitsFileName))
	}
	for _, directory := range j.readOnlyDirectories {
		earlier, _ := os.ReadFile(filepath.Join(directory, debitsFileName)) // It may be absent, or another user's.
		text = append(earlier, text...)
	}
	for line := range bytes.SplitSeq(text, []byte("\n")) {
		if record, err := base64.StdEncoding.AppendDecode(nil, line); err == nil && len(record) > 0 {
			records = append(records, record)
		}
	}
	return records, err
}

// AppendRecord implements client.Journal. A record starts with the line break, so that a torn one spoils no other.
func (j *Journal) AppendRecord(record []byte) error {
	if j.Directory == "" {
		return nil
	}
	return appendFile(filepath.Join(j.Directory, debitsFileName), base64.StdEncoding.AppendEncode([]byte("\n"), record))
}

// CheckRecordPath fails if an earlier command has spelled the location of --record path differently, such as through a link. The
// spellings are different idempotency keys, because a key must not depend on the journal.
func (j *Journal) CheckRecordPath(path string) error {
	name := filepath.Clean(path)
	resolved, err := storage.ResolvePath(path)
	if err != nil || j.Directory == "" {
		return nil
	}
	// A symbolic link is created with its contents, and only if it is absent. Without it, the name is still a valid key.
	linkPath := filepath.Join(j.Directory, namesDirectory, fmt.Sprintf("%x", sha256.Sum256([]byte(resolved))))
	if storage.CreateDirectory(filepath.Dir(linkPath)) == nil && os.Symlink(name, linkPath) == nil {
		_ = storage.SyncParentDirectory(linkPath)
	}
	if earlierName, err := os.Readlink(linkPath); err == nil && earlierName != name {
		return fmt.Errorf("%w: this command sent nothing: an earlier one named the path %q as %q, which is another idempotency key\n"+
			"To repeat that command, pass --record %[3]q. If this name is a different payment, pass --new", client.ErrOutcomeUnknown, name, earlierName)
	}
	return nil
}
