package scenario

import (
	"bytes"
	"encoding/xml"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

func TestHandoversAreCountedFromLogs(t *testing.T) {
	var logs strings.Builder
	logger := slog.New(slog.NewTextHandler(&logs, nil))
	logger.Info(statesync.LogDownloadStarted, "stored_chunks", 0)
	logger.Info(statesync.LogDownloadStarted, "stored_chunks", 40)
	logger.Info(statesync.LogDownloadFinished, "invalid_chunks", 2, "lost_sources", []protocol.ValidatorID{3, 17}, "duration", time.Second)
	logger.Info(statesync.LogDownloadFinished, "invalid_chunks", 1, "lost_sources", []protocol.ValidatorID{1}, "duration", 3*time.Second)
	logger.Warn(statesync.LogLateMover)
	report := &Report{Report: new(bench.Report), Handovers: parseHandovers(logs.String(), []int{17})}
	require.Equal(t, &Handovers{
		DownloadCount: 2, ResumedCount: 1, ReroutedCount: 1, InvalidChunkCount: 3, LateMoverCount: 1, DownloadSeconds: Spread{2, 3, 3},
	}, report.Handovers)
	(&HandoverLimits{MinResumed: 1, MinRerouted: 2}).checkCounts(report)
	require.Equal(t, []string{"limits.handover.min_rerouted is 2, but the count was 1"}, report.Violations)
}

func TestPlotEscapesTextAndRefusesOtherFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a&b.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"reshuffle_impact": {"settled_by_second": [5, 0, 9], "switch_seconds": [1]}}`), 0o600))
	svg, err := RenderPlot("<title>", []string{path, path})
	require.NoError(t, err)
	require.NoError(t, xml.Unmarshal(svg, new(struct{})))
	require.Equal(t, 4, bytes.Count(svg, []byte("<polyline")))

	require.NoError(t, os.WriteFile(path, []byte(`{}`), 0o600))
	_, err = RenderPlot("", []string{path})
	require.ErrorContains(t, err, "settled_by_second is missing")
}

func TestEpochFaultIsDueOnlyInsideItsEpoch(t *testing.T) {
	for expectedError, clock := range map[string]*epochClock{
		"":                   {epoch: 3, startTime: time.Now()},
		"started in epoch 3": {epoch: 3},
		"epoch 3 ended":      {epoch: 4, startTime: time.Now()},
	} {
		if err := clock.waitUntilDue(t.Context(), &Fault{Epoch: 3}); expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
}
