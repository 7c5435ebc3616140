package migrate

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/platform/storage"
)

// checkEpochMarkers refuses a ledger that ends before an epoch that a validator has marked beside its keys. In
// every format, a marker starts with a version byte and the epoch.
func (n *network) checkEpochMarkers(directory string, exported *export.Ledger) error {
	names, err := fs.Glob(os.DirFS(directory), fmt.Sprintf("validators/*/keys/%x-*.epoch", n.id[:8]))
	for _, name := range names {
		data, err := storage.ReadFile(storage.NewReadOnlyDirectory(directory), name)
		if err != nil {
			return fmt.Errorf("read %s: %w; delete it if the data directories are current", name, err)
		}
		if epoch, _ := binary.Uvarint(data[min(1, len(data)):]); exported.Epoch != nil && epoch > uint64(*exported.Epoch) {
			return fmt.Errorf("the data directories end in epoch %d, but %s shows that the network has run until epoch %d; "+
				"restore the newest data directories", *exported.Epoch, name, epoch)
		}
	}
	return err
}
