package wallet

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// reportedSuffix ends the name of an empty file beside a default record of v0.1.0 whose outcome has been reported.
const reportedSuffix = ".reported"

// legacyRecordPattern matches the default records of v0.1.0, which are in the temporary directory and have no marker.
var legacyRecordPattern = recordPrefix + idPattern + ".json"

// transferField matches record.Transfer in a file that need not be valid JSON.
var transferField = regexp.MustCompile(`"transfer":\s*"[^"]*"`)

// findLegacyDefaultRecord returns the path of an unreported default record of v0.1.0 that matches the request, or "".
func (s *Store) findLegacyDefaultRecord() (string, error) {
	if len(s.request.Networks) == 1 { // The networks of v0.1.0 can only be predecessors.
		return "", nil
	}
	for _, path := range listLegacyDefaultRecords() {
		if match, err := s.matchRecord(path); err != nil && s.mayBeInDamagedRecord(path) {
			return "", fmt.Errorf("%w\nIt may hold an interrupted payment of v0.1.0. If \"salvora ledger history\" shows that this one is unpaid, delete that file or pass --new", err)
		} else if match != "" {
			return match, nil
		}
	}
	return "", nil
}

// listLegacyDefaultRecords returns the user's default records of v0.1.0 whose outcomes no command has reported.
func listLegacyDefaultRecords() (paths []string) {
	for _, directory := range slices.Compact([]string{os.TempDir(), "/tmp"}) {
		names, _ := fs.Glob(os.DirFS(directory), legacyRecordPattern) // The pattern is valid.
		for _, name := range names {
			if path := filepath.Join(directory, name); isUserFile(path) && !isUserFile(path+reportedSuffix) { // Any user can create files here.
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// mayBeInDamagedRecord is false if the file at path is no record, or still shows that its transfer is another one.
// v0.1.0 replaced a record atomically, so only a disk error or another program can have damaged it.
func (s *Store) mayBeInDamagedRecord(path string) bool {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return false
	}
	data, _ := os.ReadFile(path) // An unreadable file may hold any transfer.
	var content record
	if field := transferField.Find(data); json.Unmarshal(slices.Concat([]byte("{"), field, []byte("}")), &content) != nil {
		return true
	}
	transfer := new(protocol.Transfer)
	return codec.Decode(content.Transfer, transfer) != nil || transfer.VerifySignature() != nil || s.request.matchesTransfer(transfer)
}

func isUserFile(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && isOwnedByUser(info)
}

// findLegacyNamedRecord returns the ResolveLegacyPath of the named record if it matches the request, or "".
func (s *Store) findLegacyNamedRecord() (string, error) {
	if s.path == "" {
		return "", nil
	}
	path, err := ResolveLegacyPath(s.request.RecordPath)
	if path == "" || path == s.path {
		return "", err
	}
	return s.matchRecord(path)
}

// matchRecord returns path if the record there matches the request, or "".
func (s *Store) matchRecord(path string) (string, error) {
	payment, err := readRecord(path)
	if payment == nil || !s.request.matchesTransfer(payment.transfer) {
		return "", err
	}
	return path, nil
}

func markLegacyRecordReported(path string) error {
	if matches, _ := filepath.Match(legacyRecordPattern, filepath.Base(path)); !matches { // The pattern is valid.
		return nil
	}
	return storage.WritePlainFile(path+reportedSuffix, nil)
}
