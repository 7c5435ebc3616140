package node

import (
	"path/filepath"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/rootnode"
)

// markerDirectory holds the epoch marker.
type markerDirectory struct {
	storage.FS
	path string
}

func newMarkerDirectory(path string) rootnode.IdentifyingFS {
	return markerDirectory{storage.NewUnlockedDirectory(path), path}
}

// GetFileID implements rootnode.IdentifyingFS.
func (d markerDirectory) GetFileID(name string) uint64 { return getFileID(filepath.Join(d.path, name)) }
