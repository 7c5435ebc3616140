package migrate

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/offlinearchive"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

// ErrLaterBlocks reports a file which shows that a network has finalized blocks after the ledger that a move would continue.
var ErrLaterBlocks = errors.New("the move would lose confirmed payments")

// checkLaterBlocks refuses a ledger that ends before a block of which a validator's files, or gatewayRanges, have a trace.
func (n *network) checkLaterBlocks(dataDirectories []string, gatewayRanges []export.BlockRange, exported *export.Ledger) error {
	err := cmp.Or(n.checkEpochMarkers(dataDirectories, exported), checkShardEnds(exported, "the gateway's store", gatewayRanges))
	for _, directory := range dataDirectories {
		err = cmp.Or(err, n.checkShardBlocks(directory, exported))
	}
	if errors.Is(err, ErrLaterBlocks) {
		return fmt.Errorf("%w; restore the newest data directories, or add those of other root members. If no copy has the later blocks, "+
			"pass --accept-lost-payments, and tell payers and merchants that the ledger ends at %s", err, exported.Timestamp.Time().Format(time.RFC3339))
	}
	return err
}

// checkShardBlocks relies on a shard block executing only against a final root block, and on an archive holding only final blocks.
func (n *network) checkShardBlocks(dataDirectory string, exported *export.Ledger) error {
	source := exported.GetSource()
	if height := n.ReadReferencedRootHeight(dataDirectory); height > source.RootHeight {
		return fmt.Errorf("%w: the ledger ends at root height %d, but a shard block in %s follows root height %d", ErrLaterBlocks, source.RootHeight, dataDirectory, height)
	}
	archive, err := offlinearchive.Open(source, offlinearchive.Source{Directories: []string{dataDirectory}})
	if err != nil {
		return err
	}
	return checkShardEnds(exported, "the archive in "+dataDirectory, archive.ListClaimedRanges())
}

func checkShardEnds(exported *export.Ledger, holder string, ranges []export.BlockRange) error {
	for _, r := range ranges {
		if int(r.Shard) < len(exported.ShardEnds) && r.LastHeight > exported.ShardEnds[r.Shard].Height {
			return fmt.Errorf("%w: the ledger ends at height %d of shard %d, but %s has height %d", ErrLaterBlocks, exported.ShardEnds[r.Shard].Height, r.Shard, holder, r.LastHeight)
		}
	}
	return nil
}

// checkEpochMarkers refuses a ledger that ends before a final block that a validator has marked beside its keys. It
// looks where "cluster up" and "validator init" put the keys of each of dataDirectories.
func (n *network) checkEpochMarkers(dataDirectories []string, exported *export.Ledger) error {
	if exported.Epoch == nil {
		return nil
	}
	end := simplex.Position{Epoch: *exported.Epoch, View: exported.View}
	for _, dataDirectory := range dataDirectories {
		// Formats 1 and 2 have no directory for the markers.
		for _, subdirectory := range []string{".", "keys", restart.MarkerDirectoryName, filepath.Join("keys", restart.MarkerDirectoryName)} {
			directory := filepath.Join(dataDirectory, "..", subdirectory)
			names, _ := fs.Glob(os.DirFS(directory), fmt.Sprintf("%x-*.epoch", n.id[:8])) // The pattern is valid.
			for _, name := range names {
				path := filepath.Join(directory, name)
				marked, err := n.readEpochMarker(path)
				if err != nil {
					return fmt.Errorf("read %s: %w; delete it if the data directories are current", path, err)
				}
				if end.IsBefore(marked) {
					return fmt.Errorf("%w: the data directories end at view %d of epoch %d, but %s shows that the network has run until view %d of epoch %d",
						ErrLaterBlocks, end.View, end.Epoch, path, marked.View, marked.Epoch)
				}
				// A marker lags its validator by a second, so it does not exclude blocks that a lost data directory held.
				if !hasRootChain(dataDirectory) && exported.GetSource().RootHeight == 0 {
					return fmt.Errorf("%w: the data directories hold no block, but %s shows that the network has started", ErrLaterBlocks, path)
				}
			}
		}
	}
	return nil
}

// readEpochMarker reads a version byte, the epoch and, since format 3, the view of the newest final block.
func (n *network) readEpochMarker(path string) (marked simplex.Position, _ error) {
	data, err := storage.ReadFile(storage.NewReadOnlyDirectory(""), path)
	data = data[min(1, len(data)):]
	epoch, size := binary.Uvarint(data)
	if marked.Epoch = protocol.Epoch(epoch); n.version >= legacy.Format3 && size > 0 {
		view, _ := binary.Uvarint(data[size:])
		marked.View = protocol.View(view)
	}
	return marked, err
}
