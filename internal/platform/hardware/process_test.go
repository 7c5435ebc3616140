package hardware

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"github.com/stretchr/testify/require"
)

const limitsFileVariable = "SALVORA_TEST_LIMITS_FILE"

func TestMain(m *testing.M) {
	if path := os.Getenv(limitsFileVariable); path != "" {
		runBusyProcess(path)
		return
	}
	m.Run()
}

// runBusyProcess keeps two threads busy under the limits at path, until standard input closes.
func runBusyProcess(path string) {
	limiter := NewLimiter(0)
	if _, err := limiter.WatchFile(path, slog.New(slog.NewTextHandler(os.Stdout, nil))); err != nil {
		fmt.Println(err)
		return
	}
	for range 2 {
		go func() {
			for task := limiter.NewTask(); ; task.Pause() {
				task.Resume()
				sha256.Sum256(make([]byte, 256<<10))
			}
		}()
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// The kernel's accounting of another process is the reference. A busy machine can only lower that
// process's CPU time, so lower bounds are awaited and never timed.
func TestCPULimitHoldsAndChangesWhileTheProcessRuns(t *testing.T) {
	path := filepath.Join(t.TempDir(), "limits.json")
	require.NoError(t, Limits{CPUCores: 0.1}.WriteFile(path))
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(os.Environ(), limitsFileVariable+"="+path)
	_, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })

	logLines := bufio.NewScanner(output)
	requireLogLine := func(expected string) {
		require.True(t, logLines.Scan())
		require.Contains(t, logLines.Text(), expected)
	}
	replaceFile := func(content, expectedLog string) {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
		require.NoError(t, command.Process.Signal(ReloadSignal))
		requireLogLine(expectedLog)
	}
	getCPUSeconds := func() float64 {
		times, err := (&process.Process{Pid: int32(command.Process.Pid)}).Times()
		require.NoError(t, err)
		return times.User + times.System
	}
	requireAtMost := func(cores float64) {
		const accountingError = 0.03 // The kernel reports user and system time in steps of 10 ms.
		start, startSeconds := time.Now(), getCPUSeconds()
		time.Sleep(time.Second)
		require.LessOrEqual(t, getCPUSeconds()-startSeconds, cores*time.Since(start).Seconds()+accountingError)
	}
	waitForCPUSeconds := func(seconds float64) {
		target := getCPUSeconds() + seconds
		require.Eventually(t, func() bool { return getCPUSeconds() >= target }, time.Minute, 10*time.Millisecond)
	}

	requireLogLine("limits changed")
	requireAtMost(0.1)
	replaceFile(`{"cpu_cores": -1}`, "limits are unchanged")
	requireAtMost(0.1)
	waitForCPUSeconds(0.05)
	replaceFile(`{"cpu_cores": 0.001}`, "limits changed")
	requireAtMost(0.001)
	replaceFile(`{}`, "limits changed")
	waitForCPUSeconds(0.2)
}
