package archive

import (
	"cmp"
	"path"
	"slices"
	"sort"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	holderDirectory = DirectoryName + "/holders"
	holderSuffix    = ".holders"
	// saveIntervalBlocks is in root blocks. It lets the handovers of all shards share a file.
	saveIntervalBlocks = 32
)

// holderSet names the holders of a shard's blocks after one head, up to the head of the next holderSet. A
// validator that skipped root blocks has a later head than the true one.
type holderSet struct {
	shard      protocol.ShardID
	epoch      protocol.Epoch
	headHeight protocol.Height
	headTime   protocol.Timestamp
	holders    []protocol.ValidatorID
}

// holderSets is the content of one file.
type holderSets []holderSet

// Code implements codec.Value.
func (h *holderSets) Code(c *codec.Codec) {
	c.Version("archive holders", 1)
	codec.ListFunc(c, h, saveIntervalBlocks*protocol.MaxShards, func(c *codec.Codec, set *holderSet) {
		codec.Uint(c, &set.shard)
		codec.Uint(c, &set.epoch)
		codec.Uint(c, &set.headHeight)
		codec.Uint(c, &set.headTime)
		codec.UintList(c, &set.holders, holderCount)
	})
}

// directory records who holds which blocks. Its files are named by the root time of their creation.
type directory struct {
	Config
	sets        []holderSets // By shard, oldest first.
	unsaved     holderSets
	savedHeight protocol.RootHeight
	fileTimes   []uint64
}

func getHolderPath(fileTime uint64) string {
	return path.Join(holderDirectory, storage.FormatNumberedName(fileTime, holderSuffix))
}

func openDirectory(config Config) (_ *directory, err error) {
	d := &directory{Config: config, sets: make([]holderSets, config.Parameters.ShardCount)}
	d.fileTimes, err = storage.ListNumberedFiles(config.FS, holderDirectory, holderSuffix)
	for _, fileTime := range d.fileTimes {
		var sets holderSets
		data, readErr := storage.ReadFile(config.FS, getHolderPath(fileTime))
		if err := cmp.Or(readErr, codec.Decode(data, &sets)); err != nil {
			config.Loop.Logger().Warn("skipped an unreadable holder list", "file", getHolderPath(fileTime), "error", err)
			continue
		}
		for _, set := range sets {
			d.sets[set.shard] = append(d.sets[set.shard], set)
		}
	}
	return d, cmp.Or(err, storage.RemoveTemporaryFiles(config.FS, holderDirectory))
}

// observeRoot reports whether a shard has new holders.
func (d *directory) observeRoot(root *rootchain.State) (hasChanged bool) {
	for shard, record := range root.Shards {
		sets := d.sets[shard]
		if len(sets) > 0 && sets[len(sets)-1].epoch >= record.Term.Epoch {
			continue
		}
		for len(sets) > 1 && isExpired(sets[1].headTime, root.Timestamp) {
			sets = sets[1:]
		}
		set := holderSet{protocol.ShardID(shard), record.Term.Epoch, record.Head.Height, record.Head.Timestamp, selectHolders(root, &record.Term)}
		d.sets[shard], d.unsaved, hasChanged = append(sets, set), append(d.unsaved, set), true
	}
	if len(d.unsaved) > 0 && root.Height >= d.savedHeight+saveIntervalBlocks {
		d.saveSets(root)
	}
	return hasChanged
}

func (d *directory) saveSets(root *rootchain.State) {
	var expired []uint64
	for len(d.fileTimes) > 0 && isExpired(protocol.Timestamp(d.fileTimes[0]), root.Timestamp) {
		expired, d.fileTimes = append(expired, d.fileTimes[0]), d.fileTimes[1:]
	}
	data := codec.Encode(&d.unsaved)
	d.unsaved, d.savedHeight, d.fileTimes = nil, root.Height, append(d.fileTimes, uint64(root.Timestamp))
	var err error
	d.Loop.RunBackground(func() {
		err = storage.WriteFile(d.FS, getHolderPath(uint64(root.Timestamp)), data)
		for _, fileTime := range expired {
			err = cmp.Or(err, d.FS.Remove(getHolderPath(fileTime)))
		}
	}, func() {
		if err != nil {
			d.Loop.Logger().Warn("could not save a holder list", "error", err)
		}
	})
}

// findSets returns the set that covers query and its successor, as far as they are known.
func (d *directory) findSets(query protocol.SegmentQuery) holderSets {
	sets := d.sets[query.Shard]
	successor := sort.Search(len(sets), func(index int) bool {
		if query.Height > 0 {
			return sets[index].headHeight >= query.Height
		}
		return sets[index].headTime > query.Timestamp
	})
	return sets[max(successor-1, 0):min(successor+1, len(sets))]
}

// listHolders returns the validators that may answer query, the more likely ones first and otherwise at random.
func (d *directory) listHolders(query protocol.SegmentQuery) (holders []protocol.ValidatorID) {
	for _, set := range d.findSets(query) {
		for _, index := range d.Loop.Random().Perm(len(set.holders)) {
			holders = append(holders, set.holders[index])
		}
	}
	return holders
}

// isHolder reports whether this validator must keep the block at height.
func (d *directory) isHolder(shard protocol.ShardID, height protocol.Height) bool {
	return slices.ContainsFunc(d.findSets(protocol.SegmentQuery{Shard: shard, Height: height}), func(set holderSet) bool {
		return height+overlapBlocks > set.headHeight && d.hasSelf(set)
	})
}

// holdsAnyBlock reports whether this validator is in a retained set.
func (d *directory) holdsAnyBlock() bool {
	return slices.ContainsFunc(d.sets, func(sets holderSets) bool { return slices.ContainsFunc(sets, d.hasSelf) })
}

func (d *directory) hasSelf(set holderSet) bool { return slices.Contains(set.holders, d.Self) }

func isExpired(timestamp, rootTime protocol.Timestamp) bool {
	return rootTime.Sub(timestamp) > protocol.HistoryRetention
}
