package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/salvora/salvora/internal/platform/hardware"
)

// cpuTimeInterval bounds the CPU time that goes unrecorded when the process is killed.
const cpuTimeInterval = time.Second

// ReadCPUSeconds returns the total in a Config.CPUTimeFile. The total is only a statistic, so a
// missing or damaged file counts as zero.
func ReadCPUSeconds(path string) (float64, error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	seconds, _ := strconv.ParseFloat(strings.TrimSpace(string(data)), 64)
	return seconds, nil
}

// recordCPUTime adds this process's CPU time to the total in the file at path, until stop is called.
// The process keeps the total itself, because no parent remains to collect it after a crash.
func recordCPUTime(path string) (stop func(), err error) {
	previousSeconds, err := ReadCPUSeconds(path)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	writeTotal := func() {
		seconds := previousSeconds + hardware.GetProcessCPUTime().Seconds()
		// A fixed width needs no truncation, so a reader never finds the file empty.
		_, _ = file.WriteAt(fmt.Appendf(nil, "%015.3f\n", seconds), 0)
	}
	stopWriting := runPeriodically(cpuTimeInterval, writeTotal)
	return func() {
		stopWriting()
		writeTotal()
		_ = file.Close()
	}, nil
}
