package hardware

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
)

const limitsFileVariable = "SALVORA_TEST_LIMITS_FILE"

func TestMain(m *testing.M) {
	if path := os.Getenv(limitsFileVariable); path != "" {
		runBusyProcess(path)
		return
	}
	m.Run()
}

// runBusyProcess keeps two threads busy under the limits at path, until standard input closes. It answers
// each input line with its CPU time, which another process can read only in steps of 10 ms.
func runBusyProcess(path string) {
	limiter := NewLimiter(0)
	if _, err := limiter.WatchFile(path, slog.New(slog.NewTextHandler(os.Stdout, nil))); err != nil {
		fmt.Println(err)
		return
	}
	// No task is charged for its wakeups, which only maxCPULead bounds. They must be cheap beside the work.
	data := make([]byte, 1<<20)
	for range 2 {
		go func() {
			for task := limiter.NewTask(); ; task.Pause() {
				task.Resume()
				sha256.Sum256(data)
			}
		}()
	}
	for requests := bufio.NewScanner(os.Stdin); requests.Scan(); {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			return
		}
		fmt.Println(time.Duration(usage.Utime.Nano() + usage.Stime.Nano()))
	}
}

// The kernel's accounting of another process is the reference. A busy machine can only lower that
// process's CPU time, so lower bounds are awaited and never timed.
func TestCPULimitHoldsAndChangesWhileTheProcessRuns(t *testing.T) {
	longtest.SkipIfShort(t)
	path := filepath.Join(t.TempDir(), "limits.json")
	require.NoError(t, Limits{CPUCores: 0.1}.WriteFile(path))
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(os.Environ(), limitsFileVariable+"="+path)
	input, err := command.StdinPipe()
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
		_, err := fmt.Fprintln(input)
		require.NoError(t, err)
		require.True(t, logLines.Scan())
		cpuTime, err := time.ParseDuration(logLines.Text())
		require.NoError(t, err)
		return cpuTime.Seconds()
	}
	requireAtMost := func(cores float64) {
		const maxLeadSeconds = 0.03 // The process pays for its work afterwards.
		// The cost of wakeups varies widely on a virtual machine. A higher limit would exceed the bound in every interval.
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			start, startSeconds := time.Now(), getCPUSeconds()
			time.Sleep(time.Second)
			require.LessOrEqual(t, getCPUSeconds()-startSeconds, cores*time.Since(start).Seconds()+maxLeadSeconds)
		}, 20*time.Second, time.Millisecond)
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
