package payout

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestS7EveryCopyOfAKeyUsesOneRecord(t *testing.T) {
	copyFile := func(_, target string) error { return os.WriteFile(target, nil, 0o600) }
	copyDirectory := func(_, _ string) error { return os.CopyFS("second", os.DirFS("first")) }
	deleteRecord := func(source, target string) error {
		return errors.Join(os.Rename(source, target), os.RemoveAll("first"))
	}
	for name, test := range map[string]struct {
		createKey                      func(source, target string) error
		configDirectory, expectedError string
	}{
		"copy":                          {copyFile, "alice", ""},
		"hard link":                     {os.Link, "alice", ""},
		"moved key":                     {os.Rename, "alice", ""},
		"symbolic link of another user": {os.Symlink, "bob", ""},
		"copied directory":              {copyDirectory, "alice", "has another record"},
		"deleted record":                {deleteRecord, "alice", "record is missing"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			t.Chdir(directory)
			source, target := filepath.Join(directory, "first", "key.json"), filepath.Join("second", "key.json")
			require.NoError(t, errors.Join(os.Mkdir("first", 0o700), os.Mkdir("second", 0o700), os.WriteFile(source, nil, 0o600)))
			expected, err := LocateRecord("alice", source, []protocol.NetworkID{{1}}, protocol.Address{2})
			require.NoError(t, err)

			require.NoError(t, test.createKey(source, target))
			actual, err := LocateRecord(test.configDirectory, target, []protocol.NetworkID{{1}, {2}}, protocol.Address{2})
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		})
	}
}

func TestDefaultRecordThatCannotBeCreatedIsNamed(t *testing.T) {
	// The record's name is too long, which stops a superuser too.
	keyPath := filepath.Join(t.TempDir(), strings.Repeat("k", 255))
	require.NoError(t, os.WriteFile(keyPath, nil, 0o400))
	_, err := LocateRecord(t.TempDir(), keyPath, []protocol.NetworkID{{}}, protocol.Address{})
	require.ErrorIs(t, err, ErrNoDefaultRecord)
}
