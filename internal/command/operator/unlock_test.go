package operator

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

func TestStatusReportsABondThatStaysLockedAfterShortEpochs(t *testing.T) {
	state := &rootchain.State{Validators: []rootchain.Validator{{Membership: rootchain.Membership{Status: rootchain.Exited, SeatEpoch: 1, Bond: 100}}}}
	state.Epoch, state.Parameters = 20, protocol.Parameters{CohortCount: 4, WindowEpochs: 8, EpochDuration: 30 * time.Minute}
	var text strings.Builder
	require.NoError(t, newStatus(state, protocol.Address{}, 0, t.TempDir()).WriteText(&text))
	require.Contains(t, text.String(), "no sooner than epoch 21 and 1970-01-01T02:30:00Z")
}

func TestExitIsCompleteOnlyAfterTheHandoverOfTheArchive(t *testing.T) {
	state := &rootchain.State{Validators: []rootchain.Validator{{Membership: rootchain.Membership{Status: rootchain.Exited, SeatEpoch: 1, Bond: 100}}}}
	state.Epoch = 3
	var identity protocol.Address
	requireText := func(dataDirectory, expected string) {
		var text strings.Builder
		require.NoError(t, newStatus(state, identity, 0, dataDirectory).WriteText(&text))
		require.Contains(t, text.String(), expected)
	}
	directory := t.TempDir()
	data := storage.NewUnlockedDirectory(directory)
	requireText(filepath.Join(directory, "missing"), "Keep it running until")
	requireText(directory, "No other validator needs")
	require.NoError(t, storage.WriteFile(data, "archive/segments/0-1-1-1-1-1.segment", []byte{1}))
	requireText(directory, "Keep it running until")
	require.NoError(t, storage.WriteFile(data, "archive/handed-over", []byte("another identity")))
	requireText(directory, "Keep it running until")
	require.NoError(t, storage.WriteFile(data, "archive/handed-over", identity[:]))
	requireText(directory, "No other validator needs")
}

func TestStatusReportsAHandoverThatOutlastsTheBondLock(t *testing.T) {
	state := &rootchain.State{Validators: []rootchain.Validator{{Membership: rootchain.Membership{Status: rootchain.Exited, SeatEpoch: 1, SeatEndTime: 1}}}}
	state.Epoch, state.Timestamp = 20, 2
	directory := t.TempDir()
	require.NoError(t, storage.WriteFile(storage.NewUnlockedDirectory(directory), "archive/segments/0-1-1-1-1-1.segment", []byte{1}))
	var text strings.Builder
	require.NoError(t, newStatus(state, protocol.Address{}, 0, directory).WriteText(&text))
	require.Contains(t, text.String(), "Keep it running until")
	require.NotContains(t, text.String(), "The bond returns")
	state.Timestamp = state.Timestamp.Add(protocol.HistoryDuration)
	require.Empty(t, newStatus(state, protocol.Address{}, 0, directory).ArchiveWait)
}

func TestStatusReportsNoExitWaitBeforeTheFirstEvidence(t *testing.T) {
	state := rootchaintest.NewNetwork(1, 4, protocol.DefaultParameters(4, 1, time.Minute)).NewGenesisState()
	state.Validators[0].Identity = protocol.Address{}
	state.Validators[0].Membership.IsExitRequested, state.Parameters.WindowEpochs = true, 8
	for state.Epoch = range 2 {
		require.Empty(t, newStatus(state, protocol.Address{}, 0, t.TempDir()).ExitWait)
	}
	var sample reputation.ShardTally
	sample.AddVotes([]protocol.ValidatorID{0, 1, 2, 3}, protocol.Bitmap{0b0111})
	tally := reputation.NewTally(4)
	tally.AddShard(sample)
	state.Evidence = state.Evidence.Advance(tally, 8)
	require.Contains(t, newStatus(state, protocol.Address{}, 0, t.TempDir()).ExitWait, "would be offline")
}
