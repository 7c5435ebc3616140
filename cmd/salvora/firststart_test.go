package main

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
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
			for _, path := range append(paths, filepath.Join(validator.Directory, "keys", restart.MarkerDirectoryName)) {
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

// A hard link has the ID of the original file.
func TestS6UsedPermissionsAreRemovedAndEmptiedInHardLinks(t *testing.T) {
	t.Parallel()
	validator := createCluster(t, 1).Validators[0]
	data, backup := validator.GetDataDirectory(), validator.Directory
	require.NoError(t, node.PermitResume(data, 1, nil))
	require.NoError(t, node.MarkKeysUnused(data, protocol.Address{1}))
	names := []string{"first-start", "unused-keys", "root/resume"}
	for _, name := range names {
		require.NoError(t, os.Link(filepath.Join(data, name), filepath.Join(backup, filepath.Base(name))))
	}
	startCommand(t, clitest.NewCommand(t, "validator", "--config", filepath.Join(validator.Directory, "config.toml")))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		for _, name := range names {
			assert.NoFileExists(t, filepath.Join(data, name))
			content, err := os.ReadFile(filepath.Join(backup, filepath.Base(name)))
			require.NoError(t, err)
			assert.Empty(t, content, name)
		}
	}, time.Minute, 50*time.Millisecond)
}

func TestS6CopiedResumePermitIsRefusedUntilTheCommandIsRepeated(t *testing.T) {
	t.Parallel()
	validator := createCluster(t, 1).Validators[0]
	configPath := filepath.Join(validator.Directory, "config.toml")
	path := filepath.Join(validator.GetDataDirectory(), "root", "resume")
	startValidator := func(t *testing.T) { startCommand(t, clitest.NewCommand(t, "validator", "--config", configPath)) }
	require.True(t, t.Run("first chain", func(t *testing.T) { // Each cleanup stops the validator.
		startValidator(t)
		waitForResponse(t, validator.APIURL+"/ready", "^ready")
		// A block is announced before it is stored. This permit ends at height 3, so the kill leaves a stored block.
		require.NoError(t, node.PermitResume(validator.GetDataDirectory(), 2, nil))
		require.EventuallyWithT(t, func(t *assert.CollectT) { require.NoFileExists(t, path) }, time.Minute, 50*time.Millisecond)
	}))
	require.NoError(t, os.RemoveAll(filepath.Join(validator.Directory, "keys", restart.MarkerDirectoryName)))
	var height string
	require.True(t, t.Run("lost marker", func(t *testing.T) {
		startValidator(t)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			response, err := http.Get(validator.APIURL + "/ready")
			require.NoError(t, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			match := regexp.MustCompile(`root height (\d+) is in epoch 0`).FindSubmatch(body)
			require.NotNil(t, match, "%s", body)
			height = string(match[1])
		}, time.Minute, 100*time.Millisecond)
	}))
	clitest.RunCommand(t, "validator", "resume", "--config", configPath, "--root-height", height)
	backup, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	startValidator(t)
	waitForResponse(t, validator.APIURL+"/ready", "validator resume")
	require.NoError(t, os.WriteFile(path, backup, 0o600))
	require.Eventually(t, func() bool {
		content, _ := os.ReadFile(filepath.Join(validator.Directory, "log"))
		return bytes.Contains(content, []byte("root/resume is a copy"))
	}, time.Minute, 50*time.Millisecond, "the log names no copied permit")
	waitForResponse(t, validator.APIURL+"/ready", "validator resume")
	clitest.RunCommand(t, "validator", "resume", "--config", configPath, "--root-height", height)
	waitForResponse(t, validator.APIURL+"/ready", "^ready")
}

func TestClusterUpNamesTheMissingFirstStartPermission(t *testing.T) {
	t.Parallel()
	c := createCluster(t, 1)
	require.NoError(t, os.Remove(filepath.Join(c.Validators[0].GetDataDirectory(), "first-start")))
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		output, err := clitest.NewCommand(t, "cluster", "up", "--dir", c.Directory, "--timeout", "3s").CombinedOutput()
		require.Error(collector, err)
		require.Contains(collector, string(output), "salvora validator first-start")
	}, time.Minute, 100*time.Millisecond)
}
