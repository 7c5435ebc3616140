package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/service/offlinearchive"
	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// historyReader is the part of a ledgerReader that histories need.
type historyReader interface {
	// GetPrices returns offlinearchive.Source.Prices.
	GetPrices() legacy.Prices
	// ReadHistory is paymentstore.ReadHistory for the reader's format and network.
	ReadHistory(gatewayDirectory string, addresses ...protocol.Address) ([]export.Event, []export.BlockRange, error)
	// VisitFinalBlocks returns the last height of each shard, and passes to visit the final blocks in dataDirectories.
	VisitFinalBlocks(stateDirectory string, dataDirectories []string, visit func(*export.Block)) ([]protocol.Height, error)
}

// History is what the files of a stopped network hold about one account.
type History struct {
	Network protocol.NetworkID
	Events  []export.Event // Newest first.
	// MissingRanges lists the final blocks that no file holds. Without validators' data it cannot list those
	// after the gateway's newest block.
	MissingRanges []export.BlockRange
	// RootHeight is the last one in the validators' data, and ShardHeights are the heads of that root block.
	RootHeight   protocol.RootHeight
	ShardHeights []protocol.Height
	// LastRootHeight is the network's last one according to its successor, or 0 if that is unknown. If it exceeds
	// RootHeight, blocks after ShardHeights may be missing without being in MissingRanges.
	LastRootHeight protocol.RootHeight
	// IsMissing tells that no file of the network was found. Only Network is then set.
	IsMissing bool
	// IsUnchecked tells that Events may be of a chain that a fork has replaced, because the network's format is below 4
	// or its successor is unknown.
	IsUnchecked bool

	// unreadRanges is MissingRanges, and the heights after the last known block of each shard.
	unreadRanges []export.BlockRange
}

// IsComplete reports whether Events has all events of the blocks in period.
func (h *History) IsComplete(period export.Period) bool {
	return !h.IsMissing && !slices.ContainsFunc(h.unreadRanges, func(unread export.BlockRange) bool { return unread.MayOverlap(period) })
}

// HistorySource names the files of a stopped network. Only GenesisPath is required.
type HistorySource struct {
	GenesisPath, GatewayDirectory string
	DataDirectories               []string
	// Successor is a genesis that continues the network, and SuccessorDirectory holds its file.
	Successor          *protocol.Genesis
	SuccessorDirectory string
}

// ReadPredecessorHistory is ReadHistory for the files of network that a migration has left in the cluster of successor.
func ReadPredecessorHistory(ctx context.Context, successor *protocol.Genesis, clusterDirectory string, network protocol.NetworkID, address protocol.Address) (*History, error) {
	directory := cluster.GetPredecessorDirectory(clusterDirectory, network)
	files := HistorySource{
		GenesisPath: filepath.Join(directory, genesis.FileName), GatewayDirectory: filepath.Join(directory, cluster.GatewayDirectoryName),
		DataDirectories: cluster.ListDataDirectories(directory, protocol.MaxValidators), Successor: successor, SuccessorDirectory: clusterDirectory,
	}
	if _, err := os.Stat(files.GatewayDirectory); errors.Is(err, fs.ErrNotExist) {
		if files.GatewayDirectory = ""; len(files.DataDirectories) == 0 {
			return &History{Network: network, IsMissing: true}, nil
		}
	}
	return ReadHistory(ctx, files, address)
}

// ReadHistory returns the events of address in a stopped network. A gateway trails the validators, so its store
// lacks the last blocks before the stop. They come from the validators' data.
func ReadHistory(ctx context.Context, files HistorySource, address protocol.Address) (*History, error) {
	source, err := openNetwork(files.GenesisPath)
	if err != nil {
		return nil, err
	}
	history := &History{Network: source.id, IsUnchecked: source.current == nil || files.Successor == nil}
	predecessor, archiveSource := &protocol.Predecessor{Version: source.version, Network: source.id}, offlinearchive.Source{Prices: source.GetPrices()}
	if files.Successor != nil {
		if predecessor = files.Successor.FindPredecessor(source.id); predecessor == nil {
			return nil, fmt.Errorf("%w: the new genesis does not continue network %s", protocol.ErrWrongNetwork, source.id)
		}
		history.LastRootHeight = predecessor.RootHeight
		archiveSource.Directories = append(slices.Clip(files.DataDirectories), offlinearchive.GetPublishedDirectory(files.SuccessorDirectory, source.id))
		archiveSource.Transitions = source.ReadTransitions(files.DataDirectories)
	}
	if !history.IsUnchecked {
		if archiveSource.AncestryHead, err = source.followChain(predecessor, archiveSource.Directories, files.DataDirectories); err != nil {
			return nil, err
		}
	}
	var events []export.Event
	var ranges []export.BlockRange
	if files.GatewayDirectory != "" {
		if events, ranges, err = source.readStore(ctx, files.GatewayDirectory, address); err != nil {
			return nil, fmt.Errorf("read %s with the genesis %s: %w", files.GatewayDirectory, files.GenesisPath, err)
		}
	}
	storedRanges := slices.Clone(ranges)
	addBlock := func(block *export.Block) {
		events = append(events, block.ListEvents(address)...)
		ranges = append(ranges, export.BlockRange{
			Shard: block.Shard, FirstHeight: block.Height, LastHeight: block.Height, MinTime: block.Timestamp, MaxTime: block.Timestamp,
		})
	}
	if len(files.DataDirectories) > 0 {
		history.ShardHeights, err = source.VisitFinalBlocks(filepath.Join(source.directory, genesis.StateDirectoryName), files.DataDirectories, addBlock)
		if err == nil {
			history.RootHeight, err = source.ReadRootHeight(files.DataDirectories)
		}
		if err != nil {
			return nil, err
		}
	}
	if files.Successor != nil && history.RootHeight > history.LastRootHeight {
		return nil, fmt.Errorf(`the data of network %s ends at root height %d, but the new genesis continues it only up to %d; use the data directories that "ledger export" got`,
			source.id, history.RootHeight, history.LastRootHeight)
	}
	if err := visitArchivedBlocks(ctx, predecessor, archiveSource, storedRanges, addBlock); err != nil {
		return nil, err
	}
	if files.Successor != nil && history.RootHeight == history.LastRootHeight { // The move has lost a gateway's later blocks.
		events = slices.DeleteFunc(events, func(event export.Event) bool { return !history.hasBlock(event.Shard, event.Offset.GetHeight()) })
		ranges = slices.DeleteFunc(ranges, func(stored export.BlockRange) bool { return !history.hasBlock(stored.Shard, stored.FirstHeight) })
	}
	openRanges := slices.Clone(ranges)
	for shard := range source.shardCount {
		openRanges = append(openRanges, newEndMarker(shard, export.UnknownHeight))
	}
	for shard, height := range history.ShardHeights {
		ranges = append(ranges, newEndMarker(shard, height))
	}
	compareEvents := func(a, b export.Event) int {
		return cmp.Or(cmp.Compare(b.Timestamp, a.Timestamp), cmp.Compare(b.Shard, a.Shard), cmp.Compare(b.Offset, a.Offset))
	}
	slices.SortFunc(events, compareEvents)
	history.Events = slices.CompactFunc(events, func(a, b export.Event) bool { return compareEvents(a, b) == 0 })
	history.MissingRanges, history.unreadRanges = listMissingRanges(ranges), listMissingRanges(openRanges)
	return history, nil
}

// hasBlock reports whether the root block at RootHeight has finalized height of shard.
func (h *History) hasBlock(shard protocol.ShardID, height protocol.Height) bool {
	return int(shard) < len(h.ShardHeights) && height <= h.ShardHeights[shard]
}

// followChain makes n, which has the current format, read only the chain that ends with predecessor's last block. It
// returns that block's ancestry.Head if dataDirectories end with it, so that a deleted archive needs no replacement.
func (n *network) followChain(predecessor *protocol.Predecessor, archiveDirectories, dataDirectories []string) (head []byte, _ error) {
	reader := currentReader{genesis: n.current}
	stored, err := reader.readRootChain(dataDirectories)
	if err != nil {
		return nil, err
	}
	head = encodeAncestryHead(stored, stored.Last)
	reader.chain = offlinearchive.OpenChain(predecessor, offlinearchive.Source{Directories: archiveDirectories, AncestryHead: head})
	n.ledgerReader = reader
	return head, nil
}

// readStore is ReadHistory after the other readers of gatewayDirectory have ended. Pebble locks even a read-only store.
func (n *network) readStore(ctx context.Context, gatewayDirectory string, address protocol.Address) ([]export.Event, []export.BlockRange, error) {
	const retryInterval = 20 * time.Millisecond
	lock := flock.New(gatewayDirectory, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if _, err := lock.TryLockContext(ctx, retryInterval); err != nil {
		return nil, nil, err
	}
	return n.ReadHistory(gatewayDirectory, address)
}

// visitArchivedBlocks skips the segments within storedRanges.
func visitArchivedBlocks(ctx context.Context, predecessor *protocol.Predecessor, source offlinearchive.Source, storedRanges []export.BlockRange, visit func(*export.Block)) error {
	archive, err := offlinearchive.Open(predecessor, source)
	if err != nil {
		return err
	}
	return archive.VisitBlocks(ctx, func(segment protocol.SegmentRange) bool {
		return slices.ContainsFunc(storedRanges, func(stored export.BlockRange) bool {
			return stored.Shard == segment.Shard && stored.FirstHeight <= segment.FirstHeight && segment.LastHeight <= stored.LastHeight
		})
	}, visit)
}

// newEndMarker returns the empty range after height, which makes listMissingRanges report the blocks up to it.
func newEndMarker(shard int, height protocol.Height) export.BlockRange {
	return export.BlockRange{Shard: protocol.ShardID(shard), FirstHeight: height + 1, LastHeight: height}
}

// listMissingRanges returns the heights before and between ranges, which may overlap. A shard's block times never
// decrease, so the adjacent blocks bound theirs.
func listMissingRanges(ranges []export.BlockRange) (missing []export.BlockRange) {
	slices.SortFunc(ranges, func(a, b export.BlockRange) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.FirstHeight, b.FirstHeight))
	})
	highest := make(map[protocol.ShardID]export.BlockRange)
	for _, r := range ranges {
		previous := highest[r.Shard]
		if next := previous.LastHeight + 1; next < r.FirstHeight {
			missing = append(missing, export.BlockRange{Shard: r.Shard, FirstHeight: next, LastHeight: r.FirstHeight - 1, MinTime: previous.MaxTime, MaxTime: r.MinTime})
		}
		if r.LastHeight > previous.LastHeight {
			highest[r.Shard] = r
		}
	}
	return missing
}

// GetPrices implements historyReader.
func (currentReader) GetPrices() legacy.Prices { return legacy.Prices{} }

// ReadHistory implements historyReader.
func (r currentReader) ReadHistory(gatewayDirectory string, addresses ...protocol.Address) ([]export.Event, []export.BlockRange, error) {
	var checkRootBlock func(protocol.RootReference) error
	if r.chain != nil {
		checkRootBlock = r.chain.CheckRootBlock
	}
	return paymentstore.ReadHistory(gatewayDirectory, r.genesis.NetworkID(), len(r.genesis.Shards), checkRootBlock, addresses...)
}

// VisitFinalBlocks implements historyReader.
func (r currentReader) VisitFinalBlocks(_ string, dataDirectories []string, visit func(*export.Block)) (heights []protocol.Height, _ error) {
	root, err := r.readRootState(dataDirectories)
	if err != nil {
		return nil, err
	}
	for shard := range protocol.ShardID(len(root.Shards)) {
		statesync.VisitAncestors(root.GetHead(shard), openReadOnly(dataDirectories), nil, func(block *protocol.ShardBlock) { visit(export.DescribeBlock(block)) })
		heights = append(heights, root.GetHead(shard).Height)
	}
	return heights, nil
}
