package migrate_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/migrate"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

func TestEachFormatExportsAsItsOwnReleaseDid(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	for _, name := range []string{
		"format-2-load", "format-2-move", "format-2-membership", "format-2-continued",
		"format-3-load", "format-3-move", "format-3-membership", "format-3-continued", "format-3-rules", "format-3-carried",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := extractCluster(t, name)
			expected, err := export.ReadFile(storage.NewReadOnlyDirectory(filepath.Dir(directory)), "expected.ledger")
			require.NoError(t, err)
			actual, err := exportCluster(t, directory)
			require.NoError(t, err)
			require.Len(t, actual.Membership.Banned, strings.Count(name, "membership")+strings.Count(name, "carried"))
			expected.StartTime, expected.ShardEnds = actual.StartTime, actual.ShardEnds // No release exported them.
			if expected.GetSource().Version == legacy.Format2 {
				expected.Epoch, expected.Membership.Banned = actual.Epoch, actual.Membership.Banned // That release exported neither.
				last := len(expected.Outcomes) - 1
				expected.Outcomes[last] = addNewRecords(expected.Outcomes[last], actual.Outcomes[last]) // Nor did it export these.
				expected.GetSource().OutcomesHash = export.HashOutcomes(expected.Outcomes[last])
			}
			require.Equal(t, expected.Manifest, actual.Manifest)
			require.Equal(t, expected.Outcomes, actual.Outcomes)
			for slot, records := range expected.Accounts {
				require.Equal(t, string(records), string(actual.Accounts[slot]), "slot %d", slot)
			}
			network := convertCluster(t, directory, migrate.Changes{})
			require.Equal(t, protocol.GenesisVersion, network.Version)
			require.Equal(t, expected.Predecessors, network.Predecessors)
		})
	}
}

// addNewRecords returns the outcomes file data with the records of watermarks and used ids in source.
func addNewRecords(data, source []byte) []byte {
	const size = len(export.OutcomeRecord{})
	var records []export.OutcomeRecord
	for record := range slices.Chunk(data, size) {
		records = append(records, export.OutcomeRecord(record))
	}
	for record := range slices.Chunk(source, size) {
		if record[size-1] > 1 {
			records = append(records, export.OutcomeRecord(record))
		}
	}
	return export.EncodeOutcomes(records)
}

// The first root committee of a network of format 2 or 3 depends on these sizes, which commit b671b9f computed.
func TestRootSizesAreThoseOfFormat2(t *testing.T) {
	var sizes []int
	for _, validatorCount := range []int{64, 400, 1000, 2000, 4000} {
		sizes = append(sizes, protocol.Parameters{}.GetRootSize(validatorCount))
	}
	require.Equal(t, []int{64, 400, 400, 504, 600}, sizes)
}

func TestOutcomesOfFormat3AreThoseThatItsClientsSaw(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "format-3-rules")
	text, err := os.ReadFile(filepath.Join(directory, "../outcomes.json"))
	require.NoError(t, err)
	var seen []struct {
		Transfer *legacy.Transfer
		Status   string
	}
	require.NoError(t, json.Unmarshal(text, &seen))
	exported, err := exportCluster(t, directory)
	require.NoError(t, err)
	fromOutcomesFile, _ := importLedger(t, exported)
	fromArchive, _ := importLedger(t, exportWithPrunedOutcomes(t, directory))
	conflictCount := 0
	for _, sent := range seen {
		require.Equal(t, sent.Status, getOutcome(t, fromOutcomesFile, sent.Transfer).String())
		if status := getOutcome(t, fromArchive, sent.Transfer); sent.Status != "conflict" || status != client.StatusUnknown {
			require.Equal(t, sent.Status, status.String())
		}
		conflictCount += strings.Count(sent.Status, "conflict")
	}
	require.Equal(t, 4, conflictCount)
}

// The events come from replayed blocks and from the archive, and the balances from the last snapshot.
func TestEventsExplainTheBalances(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, name := range []string{"format-2-load", "format-3-load", "format-3-rules"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := extractCluster(t, name)
			network := convertCluster(t, directory, migrate.Changes{})
			balances := readBalances(t, directory, network)
			for index := range uint64(4) {
				address, expected := protocol.Address(protocol.DeriveDevelopmentKey(index).Public()), protocol.Amount(protocol.DevelopmentBalance)
				history, err := migrate.ReadPredecessorHistory(t.Context(), network, directory, network.Predecessors[0].Network, address)
				require.NoError(t, err)
				require.Empty(t, history.MissingRanges)
				for _, event := range history.Events {
					if event.Transfer.Payer == address {
						expected -= event.Fee + event.AccountPrice
					}
					for _, payment := range event.Transfer.Payments {
						if event.Status == client.StatusCommitted && event.Transfer.Payer == address {
							expected -= payment.Amount
						}
						if event.Status == client.StatusCommitted && payment.Payee == address {
							expected += payment.Amount
						}
					}
				}
				require.Equal(t, expected, balances[address.AccountKey()], "account %d", index)
			}
		})
	}
}

func TestGatewayStoreHasTheEventsOfTheValidatorsBlocks(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, name := range []string{"format-2-load", "format-3-load"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := extractCluster(t, name)
			genesisPath, validator := filepath.Join(directory, genesis.FileName), genesis.DeriveValidatorKeys(0, 0).Identity.Public()
			for _, address := range []protocol.Address{protocol.DeriveDevelopmentKey(0).Public(), protocol.DeriveDevelopmentKey(1).Public(), validator} {
				stored, err := migrate.ReadHistory(t.Context(), migrate.HistorySource{GenesisPath: genesisPath, GatewayDirectory: filepath.Join(directory, "gateway")}, address)
				require.NoError(t, err)
				all, err := migrate.ReadHistory(t.Context(), migrate.HistorySource{GenesisPath: genesisPath, DataDirectories: listPaths(t, directory, "validators/*/data")}, address)
				require.NoError(t, err)
				require.NotEmpty(t, stored.Events)
				require.Equal(t, slices.DeleteFunc(all.Events, func(event export.Event) bool { return event.Timestamp > stored.Events[0].Timestamp }), stored.Events)
			}
		})
	}
}
