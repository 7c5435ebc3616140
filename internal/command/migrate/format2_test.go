package migrate_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/migrate"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

func TestFormat2ExportsAsItsOwnReleaseDid(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"load", "move", "membership", "continued"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := extractCluster(t, "format-2-"+name)
			expected, err := export.ReadFile(storage.NewReadOnlyDirectory(filepath.Dir(directory)), "expected.ledger")
			require.NoError(t, err)
			actual, err := exportCluster(t, directory)
			require.NoError(t, err)
			require.Len(t, actual.Membership.Banned, map[string]int{"membership": 1}[name])
			expected.Epoch, expected.Membership.Banned = actual.Epoch, actual.Membership.Banned // That release exported neither.
			last := len(expected.Outcomes) - 1
			expected.Outcomes[last] = addWatermarkRecords(expected.Outcomes[last], actual.Outcomes[last]) // Nor did it export these.
			expected.GetSource().OutcomesHash = genesis.HashOutcomes(expected.Outcomes[last])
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

// addWatermarkRecords returns the outcomes file data with the watermark records of source before it.
func addWatermarkRecords(data, source []byte) []byte {
	const size = len(genesis.OutcomeRecord{})
	end := 0
	for end < len(source) && source[end+size-1] == genesis.NewWatermarkRecord(0, 0)[size-1] {
		end += size
	}
	return append(source[:end:end], data...)
}

// The first root committee of a format 2 network depends on these sizes, which commit b671b9f computed.
func TestRootSizesAreThoseOfFormat2(t *testing.T) {
	var sizes []int
	for _, validatorCount := range []int{64, 400, 1000, 2000, 4000} {
		sizes = append(sizes, protocol.Parameters{}.GetRootSize(validatorCount))
	}
	require.Equal(t, []int{64, 400, 400, 504, 600}, sizes)
}
