package cli

import (
	"errors"
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const testPrefix = "row,status\n"

func requireFileText(t *testing.T, path, expected string) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(data))
}

func TestOutputReplacesNoFileOfAnotherKind(t *testing.T) {
	t.Chdir(t.TempDir())
	texts := map[string]string{"key.json": `{"seed": "00"}`, "short": "row", "input.csv": testPrefix + "0,settled\n", "empty-input": ""}
	for path, text := range texts {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	}
	require.NoError(t, errors.Join(os.Symlink("key.json", "key-symlink"), os.Link("key.json", "key-link"), os.Link("input.csv", "input-link")))
	outputs := outputFiles{inputPaths: []string{"", "input.csv", "empty-input"}}
	_, err := outputs.openFile("history", "other-output", "{")
	require.NoError(t, err)
	for path, expectedError := range map[string]string{
		"key.json": "not an earlier output", "key-symlink": "not an earlier output", "key-link": "not an earlier output", "short": "not an earlier output",
		"./input.csv": "already uses", "input-link": "already uses", "empty-input": "already uses", "./other-output": "already uses",
		".": "is a directory", "missing/file": "no such file",
	} {
		_, err := outputs.openFile("outcomes", path, testPrefix)
		require.ErrorContains(t, err, expectedError, path)
	}
	require.NoError(t, outputs.closeFiles())
	for path, text := range texts {
		requireFileText(t, path, text)
	}
	require.NoFileExists(t, "other-output")
}

func TestOutputReplacesItsOwnKindAtTheFirstWrite(t *testing.T) {
	t.Chdir(t.TempDir())
	const earlier = testPrefix + "0,settled\n1,settled\n"
	require.NoError(t, errors.Join(os.WriteFile("earlier", []byte(earlier), 0o600), os.WriteFile("empty", nil, 0o600),
		os.Symlink("target", "dangling"), syscall.Mkfifo("pipe", 0o600)))
	var outputs outputFiles
	var writers []io.Writer
	for _, path := range []string{"earlier", "empty", "new", "dangling", "pipe", os.DevNull, os.DevNull} {
		writer, err := outputs.openFile("outcomes", path, testPrefix)
		require.NoError(t, err, path)
		writers = append(writers, writer)
	}
	requireFileText(t, "earlier", earlier)
	_, err := io.WriteString(io.MultiWriter(writers...), testPrefix)
	require.NoError(t, errors.Join(err, outputs.closeFiles()))
	for _, path := range []string{"earlier", "empty", "new", "target"} {
		requireFileText(t, path, testPrefix)
	}
}

func TestOutputIsReplacedAtomicallyUnlessItIsALog(t *testing.T) {
	t.Chdir(t.TempDir())
	const earlier, text = testPrefix + "0,settled\n", testPrefix + "1,rejected\n"
	require.NoError(t, errors.Join(os.WriteFile("result", []byte(earlier), 0o640), os.WriteFile("log", []byte(earlier), 0o600)))
	var outputs outputFiles
	result, resultErr := outputs.openFile("outcomes", "result", testPrefix)
	log, logErr := outputs.openFile("history", "log", testPrefix)
	follower, err := os.Open("log")
	require.NoError(t, errors.Join(resultErr, logErr, err, discardOutputs(log)))
	_, err = io.WriteString(io.MultiWriter(result, log), text)
	followed, readErr := io.ReadAll(follower)
	require.NoError(t, errors.Join(err, readErr, follower.Close()))
	require.Equal(t, text, string(followed))
	requireFileText(t, "result", earlier)
	require.NoError(t, outputs.closeFiles())
	requireFileText(t, "result", text)
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	require.Len(t, entries, 2)
}

func TestOutputThatCannotBeRenamedOverIsOverwritten(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("result", []byte(testPrefix+"0,settled\n"), 0o600))
	var outputs outputFiles
	writer, err := outputs.openFile("outcomes", "result", testPrefix)
	require.NoError(t, err)
	_, err = io.WriteString(writer, testPrefix)
	outputs.files[0].targetPath = "missing/result" // The renaming fails, as it does for a mount point.
	require.NoError(t, errors.Join(err, outputs.closeFiles()))
	requireFileText(t, "result", testPrefix)
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
