package main

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/restart"
)

// runDocumentedBackup runs the manual's command, and returns the directory with the archive. GNU tar runs changeCommand
// after each block of 512 bytes that it writes, which includes one between its two checks of each file and directory.
func runDocumentedBackup(t *testing.T, changeCommand string) (directory string, _ error) {
	manual, err := os.ReadFile("../../docs/operations.md")
	require.NoError(t, err)
	match := regexp.MustCompile("(?s)## Back up and restore.*?```sh\n(.*?)```").FindSubmatch(manual)
	require.NotNil(t, match)
	directory = t.TempDir()
	for _, name := range []string{"validator.json", "data/LOCK", restart.MarkerDirectoryName + "/0.epoch"} {
		path := filepath.Join(directory, "validator", name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "change.sh"), []byte(changeCommand), 0o600))
	command := exec.CommandContext(t.Context(), "sh", "-c", string(match[1]))
	command.Dir = directory
	command.Env = append(os.Environ(), "TAR_OPTIONS=--blocking-factor=1 --checkpoint=1 --checkpoint-action='exec=sh change.sh'")
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	return directory, err
}

func TestDocumentedBackupSucceedsWhileTheEpochMarkerIsReplaced(t *testing.T) {
	t.Parallel()
	directory, err := runDocumentedBackup(t, "cd validator/"+restart.MarkerDirectoryName+" && printf replaced >0.tmp && mv 0.tmp 0.epoch && : >0.tmp")
	require.NoError(t, err)
	restoredDirectory := t.TempDir()
	require.NoError(t, exec.CommandContext(t.Context(), "tar", "-xzf", filepath.Join(directory, "validator-backup.tar.gz"), "-C", restoredDirectory).Run())
	contents := map[string]string{}
	require.NoError(t, filepath.WalkDir(restoredDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		contents[entry.Name()] = string(content)
		return err
	}))
	require.Equal(t, map[string]string{"validator.json": "content", "0.epoch": "replaced"}, contents)
}

func TestDocumentedBackupFailsIfTheKeyFileChanges(t *testing.T) {
	t.Parallel()
	directory, err := runDocumentedBackup(t, "printf more >>validator/validator.json")
	require.Error(t, err)
	require.NoFileExists(t, filepath.Join(directory, "validator-backup.tar.gz"))
}
