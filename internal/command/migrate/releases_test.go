package migrate_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/migrate"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

func TestEachFormatExportsAsItsOwnReleaseDid(t *testing.T) {
	t.Parallel()
	for _, name := range []string{
		"format-2-load", "format-2-move", "format-2-membership", "format-2-continued",
		"format-3-load", "format-3-move", "format-3-membership", "format-3-continued", "format-3-rules",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := extractCluster(t, name)
			expected, err := export.ReadFile(storage.NewReadOnlyDirectory(filepath.Dir(directory)), "expected.ledger")
			require.NoError(t, err)
			actual, err := exportCluster(t, directory)
			require.NoError(t, err)
			require.Len(t, actual.Membership.Banned, strings.Count(name, "membership"))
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
