package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/legacy/legacytest"
	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/protocol"
)

type storedHistory struct {
	Events        []struct{ ID protocol.TransferID }
	MissingBlocks []paymentstore.BlockRange `json:"missing_blocks"`
}

func TestHistoryOfEachReleasedFormatHasEveryAcknowledgedTransfer(t *testing.T) {
	for _, name := range []string{"load", "format-2-load"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fixture(legacytest.Extract(t, name))
			require.NoError(t, os.CopyFS(f.getPath("store"), os.DirFS(f.getPath("cluster/gateway"))))
			clitest.RunCommand(t, "migrate", "--dir", f.getPath("cluster"))
			clitest.RequireFailure(t, "wrong network",
				"ledger", "history", "--genesis", f.getPath("cluster/genesis.json"), "--data", f.getPath("store"), getFixturePayee())

			const checkedCount = 12
			var acknowledged []*protocol.Transfer
			for _, sent := range legacytest.ReadTransfers(t, string(f)) {
				if sent.IsAcknowledged {
					acknowledged = append(acknowledged, sent.Transfer)
				}
			}
			for _, transfer := range acknowledged[len(acknowledged)-checkedCount:] {
				history := clitest.RunJSONCommand[storedHistory](t, "ledger", "history", "--dir", f.getPath("cluster"), transfer.Payer.String())
				require.Contains(t, history.Events, struct{ ID protocol.TransferID }{transfer.ID})
			}
		})
	}
}

func TestHistoryCompletesAnEmptyStoreOrNamesTheMissingBlocks(t *testing.T) {
	t.Parallel()
	complete := readHistoryWithEmptyStore(t, fixture(legacytest.Extract(t, "format-2-load")))
	require.NotEmpty(t, complete.Events)
	require.Empty(t, complete.MissingBlocks)
	f := fixture(legacytest.Extract(t, "format-2-membership"))
	for _, directory := range cluster.ListDataDirectories(f.getPath("cluster"), protocol.MaxValidators) {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "archive")))
	}
	expected := []paymentstore.BlockRange{{Shard: 1, FirstHeight: 1, LastHeight: 118}} // The validators have pruned them.
	require.Equal(t, expected, readHistoryWithEmptyStore(t, f).MissingBlocks)
}

func TestHistoryWithoutAGatewayHasTheArchivedBlocks(t *testing.T) {
	t.Parallel()
	f := fixture(legacytest.Extract(t, "format-2-membership"))
	clitest.RunCommand(t, "migrate", "--dir", f.getPath("cluster"))
	payer := protocol.Address(protocol.DeriveDevelopmentKey(0).Public())
	history := clitest.RunJSONCommand[storedHistory](t, "ledger", "history", "--dir", f.getPath("cluster"), payer.String())
	require.Empty(t, history.MissingBlocks)
	require.Len(t, history.Events, 2, "the joiner's funds and the unclaimed deposit")
}

func TestConcurrentHistoriesShareAnOldStore(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"load", "format-2-load"} {
		f := fixture(legacytest.Extract(t, name))
		var readers errgroup.Group
		for range 12 {
			readers.Go(clitest.NewCommand(t, "ledger", "history", "--genesis", f.getPath("cluster/genesis.json"), "--data", f.getPath("cluster/gateway"), getFixturePayee()).Run)
		}
		require.NoError(t, readers.Wait())
	}
}

func TestHistoryNamesANetworkWithoutFiles(t *testing.T) {
	t.Parallel()
	f := fixture(legacytest.Extract(t, "load"))
	second := clitest.RunJSONCommand[map[string]any](t, "migrate", "--dir", f.getPath("cluster"))["network"].(string)
	clitest.RunCommand(t, "migrate", "--dir", f.getPath("cluster"), "--fee", "9")
	history := []string{"ledger", "history", "--dir", f.getPath("cluster"), getFixturePayee()}
	clitest.RunCommand(t, history...)
	require.NoError(t, os.RemoveAll(f.getPath("cluster/predecessors/"+second)))
	clitest.RequireFailure(t, "the history lacks network "+second, history...)
}

func readHistoryWithEmptyStore(t *testing.T, f fixture) storedHistory {
	old, err := legacy.ReadGenesis(f.getPath("cluster/genesis.json"))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(f.getPath("cluster/gateway")))
	store, err := paymentstore.Open(paymentstore.Config{
		Directory: f.getPath("cluster/gateway"), Network: old.Network, ShardCount: len(old.Shards), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	require.NoError(t, store.Close())
	clitest.RunCommand(t, "migrate", "--dir", f.getPath("cluster"))

	return clitest.RunJSONCommand[storedHistory](t, "ledger", "history", "--dir", f.getPath("cluster"), getFixturePayee())
}
