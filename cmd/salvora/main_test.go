package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// runMainVariable makes the test binary act as salvora. The validators that it starts inherit it.
const runMainVariable = "SALVORA_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
	}
	m.Run()
}

func newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.Command(executable, arguments...)
	command.Env = append(os.Environ(), runMainVariable+"=1")
	return command
}

// runCommand runs salvora, requires success, and returns its standard output.
func runCommand(t *testing.T, arguments ...string) []byte {
	t.Helper()
	var errorOutput bytes.Buffer
	command := newCommand(t, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "salvora %q: %s", arguments, &errorOutput)
	return output
}

// runJSONCommand runs salvora with --json and decodes its output.
func runJSONCommand[T any](t *testing.T, arguments ...string) (result T) {
	t.Helper()
	require.NoError(t, json.Unmarshal(runCommand(t, append(arguments, "--json")...), &result))
	return result
}

// requireFailure runs salvora, and requires exit code 1 and expectedError in its output.
func requireFailure(t *testing.T, expectedError string, arguments ...string) {
	t.Helper()
	output, err := newCommand(t, arguments...).CombinedOutput()
	require.EqualError(t, err, "exit status 1", "salvora %q: %s", arguments, output)
	require.Contains(t, string(output), expectedError)
}
