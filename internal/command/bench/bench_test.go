package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// startNetwork returns a scripted network, and a cluster in which all of its validators are remote.
func startNetwork(t *testing.T) (*apitest.Network, *cluster.Cluster) {
	t.Parallel()
	network, directory := apitest.NewNetwork(t, apitest.Options{}), t.TempDir()
	data, err := network.Genesis.Marshal()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, genesis.FileName), data, 0o600))
	c, err := cluster.Open(directory)
	require.NoError(t, err)
	return network, c
}

func freezeShards(network *querytest.Network) {
	for _, shard := range network.Shards {
		shard.IsFrozen = true
	}
}

func TestRunRecordsACompleteHistoryWhileServersStop(t *testing.T) {
	network, c := startNetwork(t)
	schedule, err := GenerateSchedule(Workload{Name: WorkloadRetail, Rate: 1200, Duration: time.Second}, c.Genesis.DevelopmentAccountCount)
	require.NoError(t, err)
	var history bytes.Buffer
	report, err := Run(t.Context(), Options{Cluster: c, Schedule: schedule, History: &history, ReadRate: 20, OnStart: func() {
		network.StopServer(0)
		network.StopServer(1)
	}})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, len(schedule), report.Settled)
	require.Positive(t, report.SendLagP99Millis)
	require.Less(t, report.SendLagP99Millis, report.SettleMaxMillis, "the lag is a part of the latency")

	records, settledCount := make(map[RecordType][]Record), 0
	for line := range bytes.Lines(history.Bytes()) {
		var record Record
		require.NoError(t, json.Unmarshal(line, &record))
		records[record.Type] = append(records[record.Type], record)
		if record.Type == RecordStatus {
			require.Less(t, record.Row, len(records[RecordSend]), "status precedes its send")
		}
		if record.Done && record.Status == "settled" && len(record.Tokens) > 0 {
			settledCount++
		}
	}
	require.Equal(t, len(schedule), settledCount)
	for recordType, expectedCount := range map[RecordType]int{RecordStart: 1, RecordAudit: 2, RecordSend: len(schedule), RecordAccount: 64, RecordEnd: 1} {
		require.Len(t, records[recordType], expectedCount, "type %s", recordType)
	}
	require.NotEmpty(t, records[RecordRead])
	require.NotEmpty(t, records[RecordAssignment])
	for _, send := range records[RecordSend] {
		require.GreaterOrEqual(t, send.TimeMicros, send.ScheduledMicros)
	}
}

func TestRunFailsWithUnresolvedTransfers(t *testing.T) {
	network, c := startNetwork(t)
	var outcomes bytes.Buffer
	report, err := Run(t.Context(), Options{
		Cluster: c, Schedule: Schedule{{Payee: 1, Amount: 5}}, Outcomes: &outcomes,
		DrainTimeout: 100 * time.Millisecond, OnStart: func() { network.Do(freezeShards) },
	})
	require.NoError(t, err)
	require.False(t, report.Passed)
	require.Equal(t, []string{"1 transfers are unresolved; the first is row 0, with status unknown"}, report.Violations)
	require.Equal(t, "row,status\n0,unresolved\n", outcomes.String())
}

func TestRunDetectsAPaymentThatItDidNotSend(t *testing.T) {
	network, c := startNetwork(t)
	for _, skipReplay := range []bool{false, true} {
		transfer := network.NewTransfer(network.GetAccount(0, 0), network.GetAccount(1, 0), 7)
		report, err := Run(t.Context(), Options{Cluster: c, Schedule: Schedule{{Payee: 1, Amount: 5}}, SkipReplay: skipReplay, OnStart: func() {
			network.Do(func(simulation *querytest.Network) { require.NoError(t, simulation.Shards[0].QueueTransfer(transfer)) })
		}})
		require.NoError(t, err)
		require.Equal(t, skipReplay, report.Passed, "violations: %v", report.Violations)
	}
}

func TestRunStopsWhenCanceled(t *testing.T) {
	_, c := startNetwork(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	schedule := slices.Repeat(Schedule{{Offset: time.Hour, Payee: 1, Amount: 5}}, 3*signingBatchSize)
	_, err := Run(ctx, Options{Cluster: c, Schedule: schedule, OnStart: cancel})
	require.ErrorIs(t, err, context.Canceled)
}

func TestRunReportsBadOptionsAndWriteErrors(t *testing.T) {
	_, c := startNetwork(t)
	_, closedWriter := io.Pipe()
	require.NoError(t, closedWriter.Close())
	valid := Schedule{{Payee: 1, Amount: 5}}
	for expectedError, options := range map[string]Options{
		"has 0 transfers":        {},
		"row 0: amount is zero":  {Schedule: Schedule{{Payee: 1}}},
		"account index 64":       {Schedule: Schedule{{Payee: 64, Amount: 5}}},
		"validity is 2m0s":       {Schedule: valid, Validity: 2 * protocol.ExecutionWindow},
		"read rate is -1":        {Schedule: valid, ReadRate: -1},
		"signing time is -1s":    {Schedule: valid, SigningTime: -time.Second},
		"write the history: io":  {Schedule: valid, History: closedWriter},
		"write the outcomes: io": {Schedule: valid, Outcomes: closedWriter},
	} {
		options.Cluster = c
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestWalletModeSettlesEachPaymentByItsOwnCall(t *testing.T) {
	_, c := startNetwork(t)
	schedule, err := GenerateSchedule(Workload{Name: WorkloadUniform, Rate: 100, Duration: time.Second}, c.Genesis.DevelopmentAccountCount)
	require.NoError(t, err)
	schedule[0].Amount = 2 * protocol.DevelopmentBalance
	report, err := Run(t.Context(), Options{Cluster: c, Schedule: schedule, Mode: ModeWallet})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, []int{99, 1}, []int{report.Settled, report.Rejected})
}

func TestTransfersSignedBeforeTheLoadSettle(t *testing.T) {
	_, c := startNetwork(t)
	schedule, err := GenerateSchedule(Workload{Name: WorkloadUniform, Rate: 600, Duration: time.Second}, c.Genesis.DevelopmentAccountCount)
	require.NoError(t, err)
	var progress bytes.Buffer
	report, err := Run(t.Context(), Options{Cluster: c, Schedule: schedule, SigningTime: time.Second, Progress: &progress})
	require.NoError(t, err)
	require.Contains(t, progress.String(), "Signed 600 transfers before the load")
	require.Empty(t, report.Violations)
	require.Equal(t, 600, report.Settled)
}
