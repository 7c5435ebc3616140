package wallet

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/salvora/salvora/internal/platform/storage"
)

// reportedSuffix ends the name of an empty file beside a default record of v0.1.0 whose outcome has been reported.
const reportedSuffix = ".reported"

// legacyRecordPattern matches the default records of v0.1.0, which are in the temporary directory and have no marker.
var legacyRecordPattern = recordPrefix + idPattern + ".json"

// findLegacyDefaultRecord returns the path of an unreported default record of v0.1.0 that matches the request, or "".
func (s *Store) findLegacyDefaultRecord() (string, error) {
	if len(s.request.Networks) == 1 { // The networks of v0.1.0 can only be predecessors.
		return "", nil
	}
	for _, directory := range slices.Compact([]string{os.TempDir(), "/tmp"}) {
		names, _ := fs.Glob(os.DirFS(directory), legacyRecordPattern) // The pattern is valid.
		for _, name := range names {
			path := filepath.Join(directory, name)
			if !isUserFile(path) || isUserFile(path+reportedSuffix) { // Any user can create files here.
				continue
			}
			if path, err := s.matchRecord(path); path != "" || err != nil {
				return path, err
			}
		}
	}
	return "", nil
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
