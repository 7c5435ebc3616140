package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/service/rootnode"
)

// The backup is from before the first start, and includes the data directory.
func TestS6RestoredFirstStartFileStartsNoSecondChain(t *testing.T) {
	t.Parallel()
	for name, isInPlace := range map[string]bool{"on a new disk": false, "in place": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			validator := createCluster(t, 1).Validators[0]
			permissionPath := filepath.Join(validator.GetDataDirectory(), "first-start")
			backup, err := os.ReadFile(permissionPath)
			require.NoError(t, err)
			arguments := []string{"validator", "--config", filepath.Join(validator.Directory, "config.toml")}
			require.True(t, t.Run("first chain", func(t *testing.T) { // Its cleanup stops the validator.
				startCommand(t, clitest.NewCommand(t, arguments...))
				waitForResponse(t, validator.APIURL+"/ready", "^ready")
			}))

			paths, err := filepath.Glob(filepath.Join(validator.GetDataDirectory(), "*"))
			require.NoError(t, err)
			for _, path := range append(paths, filepath.Join(validator.Directory, "keys", rootnode.MarkerDirectoryName)) {
				if !isInPlace || path != permissionPath {
					require.NoError(t, os.RemoveAll(path))
				}
			}
			require.NoError(t, os.WriteFile(permissionPath, backup, 0o600))
			startCommand(t, clitest.NewCommand(t, arguments...))
			waitForResponse(t, validator.APIURL+"/ready", "a peer of a running network")
		})
	}
}
