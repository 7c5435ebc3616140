package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
)

// GNU tar exits with 1 if a directory changes while it reads any file below it.
func TestEpochMarkerWritesLeaveTheKeyDirectoryUnchanged(t *testing.T) {
	t.Parallel()
	validator := createCluster(t, 1).Validators[0]
	startCommand(t, clitest.NewCommand(t, "validator", "--config", filepath.Join(validator.Directory, "config.toml")))
	waitForResponse(t, validator.APIURL+"/ready", "^ready")
	keyDirectory := filepath.Join(validator.Directory, "keys")
	before, err := os.Stat(keyDirectory)
	require.NoError(t, err)
	markers := map[string]bool{}
	require.Eventually(t, func() bool {
		_ = filepath.WalkDir(keyDirectory, func(path string, _ fs.DirEntry, _ error) error {
			if content, err := os.ReadFile(path); err == nil && filepath.Ext(path) == ".epoch" {
				markers[string(content)] = true
			}
			return nil
		})
		return len(markers) >= 3
	}, time.Minute, 50*time.Millisecond)
	after, err := os.Stat(keyDirectory)
	require.NoError(t, err)
	require.Equal(t, before.ModTime(), after.ModTime())
}
