package node

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnboundedGrowthOfLogFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	log, err := openLogFile(path)
	require.NoError(t, err)
	defer log.Close()
	standardError, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer standardError.Close()

	var written strings.Builder
	for index := 0; written.Len() < 7*maxLogFileBytes/2; index++ {
		line := fmt.Sprintf("%10000d\n", index)
		written.WriteString(line)
		_, err := log.Write([]byte(line))
		require.NoError(t, err)
	}
	_, err = standardError.WriteString("panic")
	require.NoError(t, err)

	var retained []byte
	for _, name := range []string{path + BackupLogSuffix, path} {
		data, err := os.ReadFile(name)
		require.NoError(t, err)
		require.LessOrEqual(t, len(data), maxLogFileBytes)
		retained = append(retained, data...)
	}
	require.Greater(t, len(retained), maxLogFileBytes)
	require.True(t, strings.HasSuffix(written.String()+"panic", string(retained)))
}

func TestHeapKeepsItsPeakOnlyWhileMemoryIsAvailable(t *testing.T) {
	const liveBytes = 100 << 20
	var tuner gcTuner
	require.Equal(t, 10, tuner.computeGCPercent(0, 2*liveBytes, 100))
	require.Equal(t, 119, tuner.computeGCPercent(0, liveBytes, retentionPercent))
	constrained := tuner
	require.Equal(t, 10, constrained.computeGCPercent(0, liveBytes, retentionPercent-1))
	for range retentionDecay {
		tuner.computeGCPercent(0, liveBytes, 100)
	}
	require.Equal(t, 10, tuner.computeGCPercent(0, liveBytes, 100))
}

func TestGCPercentFollowsAllocationRateAndAvailableMemory(t *testing.T) {
	const liveBytes = 50 << 20
	var tuner gcTuner
	for _, phase := range []struct {
		name                             string
		allocatedBytes, availablePercent uint64
		intervalCount, expectedPercent   int
	}{
		{"idle", 0, 100, 1, 12},
		{"light load", 4 << 20, 100, 50, 47},
		{"heavy load", 1 << 30, 100, 1, 100},
		{"low memory", 1 << 30, criticalPercent, 50, 100},
		{"critical memory", 1 << 30, criticalPercent - 1, 20, 12},
		{"low memory again", 1 << 30, lowPercent - 1, 50, 12},
		{"stepwise growth", 1 << 30, lowPercent, 4, 20},
		{"idle again", 0, 100, retentionDecay, 12},
	} {
		var percent int
		for range phase.intervalCount {
			percent = tuner.computeGCPercent(phase.allocatedBytes, liveBytes, phase.availablePercent)
		}
		require.Equal(t, phase.expectedPercent, percent, phase.name)
	}
}
