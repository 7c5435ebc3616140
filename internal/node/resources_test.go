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
	for _, name := range []string{path + backupLogSuffix, path} {
		data, err := os.ReadFile(name)
		require.NoError(t, err)
		require.LessOrEqual(t, len(data), maxLogFileBytes)
		retained = append(retained, data...)
	}
	require.Greater(t, len(retained), maxLogFileBytes)
	require.True(t, strings.HasSuffix(written.String()+"panic", string(retained)))
}

func TestGCPercentFollowsAllocationRate(t *testing.T) {
	for _, test := range []struct {
		allocatedBytes, liveBytes uint64
		expectedPercent           int
	}{{0, 0, minGCPercent}, {1 << 20, 40 << 20, minGCPercent}, {20 << 20, 40 << 20, 50}, {1 << 40, 0, maxGCPercent}} {
		require.Equal(t, test.expectedPercent, computeGCPercent(test.allocatedBytes, test.liveBytes))
	}
}
