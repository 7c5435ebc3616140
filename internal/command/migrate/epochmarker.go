package migrate

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/protocol"
)

// checkEpochMarkers refuses a ledger that ends before a final block that a validator has marked beside its keys. It
// looks where "cluster up" and "validator init" put the keys of each of dataDirectories.
func (n *network) checkEpochMarkers(dataDirectories []string, exported *export.Ledger) error {
	if exported.Epoch == nil {
		return nil
	}
	end := simplex.Position{Epoch: *exported.Epoch, View: exported.View}
	for _, dataDirectory := range dataDirectories {
		// Formats 1 and 2 have no directory for the markers.
		for _, subdirectory := range []string{".", "keys", rootnode.MarkerDirectoryName, filepath.Join("keys", rootnode.MarkerDirectoryName)} {
			directory := filepath.Join(dataDirectory, "..", subdirectory)
			names, _ := fs.Glob(os.DirFS(directory), fmt.Sprintf("%x-*.epoch", n.id[:8])) // The pattern is valid.
			for _, name := range names {
				path := filepath.Join(directory, name)
				marked, err := n.readEpochMarker(path)
				if err != nil {
					return fmt.Errorf("read %s: %w; delete it if the data directories are current", path, err)
				}
				if end.IsBefore(marked) {
					return fmt.Errorf("the data directories end at view %d of epoch %d, but %s shows that the network has run until view %d of epoch %d; "+
						"restore the newest data directories", end.View, end.Epoch, path, marked.View, marked.Epoch)
				}
			}
		}
	}
	return nil
}

// readEpochMarker reads a version byte, the epoch and, in the current format, the view of the newest final block.
func (n *network) readEpochMarker(path string) (marked simplex.Position, _ error) {
	data, err := storage.ReadFile(storage.NewReadOnlyDirectory(""), path)
	data = data[min(1, len(data)):]
	epoch, size := binary.Uvarint(data)
	if marked.Epoch = protocol.Epoch(epoch); n.current != nil && size > 0 {
		view, _ := binary.Uvarint(data[size:])
		marked.View = protocol.View(view)
	}
	return marked, err
}
