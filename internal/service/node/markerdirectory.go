package node

import (
	"cmp"
	"path/filepath"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/rootnode"
)

// markerDirectory holds the epoch marker or the resume permit.
type markerDirectory struct {
	storage.FS
	path string
}

func newMarkerDirectory(config *Config) rootnode.IdentifyingFS {
	path := cmp.Or(config.EpochMarkerDirectory, filepath.Join(filepath.Dir(config.KeyFile), rootnode.MarkerDirectoryName))
	return markerDirectory{storage.NewUnlockedDirectory(path), path}
}

// GetFileID implements rootnode.IdentifyingFS.
func (d markerDirectory) GetFileID(name string) uint64 { return getFileID(filepath.Join(d.path, name)) }
