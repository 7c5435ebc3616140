// Package clitest runs a test binary as the program that it tests.
package clitest

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli"
	"github.com/salvora/salvora/internal/lab/longtest"
)

// runMainVariable makes the test binary act as the program. The validators that it starts inherit it.
const runMainVariable = "SALVORA_TEST_RUN_MAIN"

// RunTestsOrMain is the body of TestMain. In a process from NewCommand it calls main, which must exit.
func RunTestsOrMain(m *testing.M, main func()) {
	if os.Getenv(runMainVariable) != "" {
		main()
	}
	// cluster.Start runs this executable too. Without the variable, each child would run all tests, and so start more children.
	// The payers' journals of one run must reach neither the user nor another run.
	directory, err := os.MkdirTemp("", "salvora-config-")
	if err := errors.Join(err, os.Setenv(runMainVariable, "1"), os.Setenv("XDG_CONFIG_HOME", directory)); err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	m.Run()
}

// NewCommand returns an unstarted command that runs the program. A later value of a flag that is not repeatable replaces an
// earlier one, so that a test can vary one set of arguments. The program itself refuses such a pair.
func NewCommand(t testing.TB, arguments ...string) *exec.Cmd {
	return NewVerbatimCommand(t, removeOverriddenFlags(arguments)...)
}

func removeOverriddenFlags(arguments []string) (kept []string) {
	command, _, _ := cli.NewRootCommand().Find(arguments)
	for index := 0; index < len(arguments); index++ {
		name, isFlag := strings.CutPrefix(arguments[index], "--")
		flag := command.Flags().Lookup(name)
		if isFlag && flag != nil && flag.NoOptDefVal == "" && !cli.IsRepeatable(flag) && slices.Contains(arguments[index+1:], arguments[index]) {
			index++
		} else {
			kept = append(kept, arguments[index])
		}
	}
	return kept
}

// NewVerbatimCommand is NewCommand with arguments as they are.
func NewVerbatimCommand(t testing.TB, arguments ...string) *exec.Cmd {
	longtest.SkipIfShort(t)
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.Command(executable, arguments...)
	command.Env = os.Environ()
	return command
}

// RunCommand runs the program, requires success, and returns its standard output.
func RunCommand(t testing.TB, arguments ...string) []byte {
	t.Helper()
	var errorOutput bytes.Buffer
	command := NewCommand(t, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "command %q: %s\nstandard output: %s", arguments, &errorOutput, output)
	return output
}

// RunJSONCommand runs the program with --json and decodes its output.
func RunJSONCommand[T any](t testing.TB, arguments ...string) (result T) {
	t.Helper()
	require.NoError(t, json.Unmarshal(RunCommand(t, append(arguments, "--json")...), &result))
	return result
}

// RequireFailure runs the program, and requires exit code 1 and expectedError in its output.
func RequireFailure(t testing.TB, expectedError string, arguments ...string) {
	t.Helper()
	output, err := NewCommand(t, arguments...).CombinedOutput()
	require.EqualError(t, err, "exit status 1", "command %q: %s", arguments, output)
	require.Contains(t, string(output), expectedError)
}
