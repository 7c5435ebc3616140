package migrate

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/service/offlinearchive"
)

// GetExportArchivesPath returns the directory that holds the archives of the export file at exportPath.
func GetExportArchivesPath(exportPath string) string {
	return exportPath + "." + offlinearchive.DirectoryName
}

// AddArchives makes an import of exported copy the predecessors' archives in parent, which need not exist.
func AddArchives(exported *export.Ledger, parent string) {
	for _, predecessor := range exported.Predecessors {
		exported.AddArchive(predecessor.Network, nil, offlinearchive.GetDirectory(parent, predecessor.Network))
	}
}

// addLocalArchives is AddArchives for those beside the genesis file and in dataDirectories.
func (n *network) addLocalArchives(exported *export.Ledger, dataDirectories []string) {
	AddArchives(exported, filepath.Join(n.directory, offlinearchive.DirectoryName))
	exported.AddArchive(n.id, n.ReadTransitions(dataDirectories), dataDirectories...)
}

// writeArchives stores the verified archives of exported's predecessors in parent, and returns listUnknownRanges of the last.
func writeArchives(ctx context.Context, exported *export.Ledger, parent string) ([]export.BlockRange, error) {
	var ranges []export.BlockRange
	for _, predecessor := range exported.Predecessors {
		source := exported.Archives[predecessor.Network]
		archive, err := offlinearchive.Open(&predecessor, offlinearchive.Source{Directories: source.Directories, Transitions: source.Transitions, AncestryHead: source.AncestryHead})
		if err == nil {
			ranges, err = archive.WriteCopy(ctx, parent, source.BuildMissingSegments)
		}
		if err != nil {
			return nil, fmt.Errorf("copy the archive of network %s: %w", predecessor.Network, err)
		}
	}
	return listUnknownRanges(exported, ranges), nil
}
