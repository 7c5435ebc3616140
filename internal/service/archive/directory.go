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
	// maxListedSets bounds the sets of a file or a message.
	maxListedSets = 32 * protocol.MaxShards
	// maxRequestedSets bounds the sets that one HolderRequest selects.
	maxRequestedSets = 2 * protocol.MaxShards
)

// holderSet names the holders of a shard's blocks after one head, up to the head of the next holderSet. A
// validator that skipped root blocks may have a later head than the true one.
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
	codec.ListFunc(c, h, maxListedSets, func(c *codec.Codec, set *holderSet) {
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
	root      *rootchain.State // The latest argument of observeShard.
	sets      []holderSets     // By shard, oldest first.
	unsaved   holderSets
	isSaving  bool
	fileTimes []uint64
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
			d.putSet(set)
		}
	}
	return d, cmp.Or(err, storage.RemoveTemporaryFiles(config.FS, holderDirectory))
}

func (h holderSets) searchEpoch(epoch protocol.Epoch) (index int, found bool) {
	return slices.BinarySearchFunc(h, epoch, func(set holderSet, epoch protocol.Epoch) int { return cmp.Compare(set.epoch, epoch) })
}

// putSet adds set, or replaces the one of its shard and epoch.
func (d *directory) putSet(set holderSet) {
	if index, found := d.sets[set.shard].searchEpoch(set.epoch); found {
		d.sets[set.shard][index] = set
	} else {
		d.sets[set.shard] = slices.Insert(d.sets[set.shard], index, set)
	}
}

// observeShard reports whether shard has new holders, and whether the set before theirs is unknown.
func (d *directory) observeShard(root *rootchain.State, shard protocol.ShardID, retentionTime protocol.Timestamp) (hasChanged, hasSkipped bool) {
	d.root = root
	sets, record := d.sets[shard], root.Shards[shard]
	if len(sets) > 0 && sets[len(sets)-1].epoch >= record.Term.Epoch {
		return false, false
	}
	for len(sets) > 1 && isExpired(sets[1].headTime, retentionTime) {
		sets = sets[1:]
	}
	set := holderSet{shard, record.Term.Epoch, record.Head.Height, record.Head.Timestamp, selectHolders(root, &record.Term)}
	// The first block of an epoch is a checkpoint.
	switch index := slices.IndexFunc(record.Checkpoints, func(header *protocol.ShardHeader) bool { return header.Epoch == set.epoch }); {
	case set.epoch == 0:
		set.headHeight, set.headTime = 0, 0
	case index >= 0:
		set.headHeight, set.headTime = record.Checkpoints[index].Height-1, record.Checkpoints[index].Timestamp-1
	}
	d.sets[shard], d.unsaved = append(sets, set), append(d.unsaved, set)
	return true, d.sets[shard].lacksPredecessor(len(sets), retentionTime)
}

// lacksPredecessor reports whether blocks that have not expired precede the set at index, and their holders are unknown.
func (h holderSets) lacksPredecessor(index int, retentionTime protocol.Timestamp) bool {
	set := h[index]
	if index > 0 && (h[index-1].epoch+1 == set.epoch || h[index-1].headHeight == set.headHeight) {
		return false
	}
	return set.epoch > 0 && set.headHeight > 0 && !isExpired(set.headTime, retentionTime)
}

// getMaxRequestedEpochs returns the number of epochs that one HolderRequest may select.
func (d *directory) getMaxRequestedEpochs() protocol.Epoch {
	return protocol.Epoch(maxRequestedSets / d.Parameters.ShardCount)
}

// listMissingEpochs returns a request for each run of unknown sets. It includes the next set, whose head may be late.
func (d *directory) listMissingEpochs(retentionTime protocol.Timestamp) (requests []HolderRequest) {
	for _, sets := range d.sets {
		for index, set := range sets {
			if sets.lacksPredecessor(index, retentionTime) {
				first := set.epoch - min(set.epoch, d.getMaxRequestedEpochs()-1)
				if index > 0 {
					first = max(first, sets[index-1].epoch+1)
				}
				requests = append(requests, HolderRequest{first, set.epoch})
			}
		}
	}
	return requests
}

// listSets returns the sets that request selects, by shard and epoch.
func (d *directory) listSets(request *HolderRequest) (selected holderSets) {
	for _, sets := range d.sets {
		for index, _ := sets.searchEpoch(request.FirstEpoch); index < len(sets) && sets[index].epoch <= request.LastEpoch; index++ {
			selected = append(selected, sets[index])
		}
	}
	return selected
}

// restoreSets takes the sets that peers have reported, by shard and epoch, and reports whether it has used one. It only
// extends the known sets backwards, and keeps their heads in order.
func (d *directory) restoreSets(reported holderSets, retentionTime protocol.Timestamp) (hasChanged bool) {
	isOrdered := func(a, b holderSet) bool { return a.headHeight <= b.headHeight && a.headTime <= b.headTime }
	for _, set := range slices.Backward(reported) {
		sets := d.sets[set.shard]
		index, isKnown := sets.searchEpoch(set.epoch)
		if index == len(sets) || !sets.lacksPredecessor(index, retentionTime) || !isOrdered(set, sets[index]) || index > 0 && !isOrdered(sets[index-1], set) {
			continue
		}
		if isKnown {
			if isOrdered(sets[index], set) {
				continue
			}
			set.holders = sets[index].holders
		}
		d.putSet(set)
		d.unsaved, hasChanged = append(d.unsaved, set), true
	}
	return hasChanged
}

// saveSets writes the unsaved sets to a new file, and deletes the expired files. The next call repeats a failed write.
func (d *directory) saveSets(rootTime, retentionTime protocol.Timestamp) {
	if d.isSaving || len(d.unsaved) == 0 {
		return
	}
	newTime := uint64(rootTime)
	if count := len(d.fileTimes); count > 0 {
		newTime = max(newTime, d.fileTimes[count-1]+1)
	}
	var expired []uint64
	for len(d.fileTimes) > 0 && isExpired(protocol.Timestamp(d.fileTimes[0]), retentionTime) {
		expired, d.fileTimes = append(expired, d.fileTimes[0]), d.fileTimes[1:]
	}
	saved := d.unsaved[:min(len(d.unsaved), maxListedSets)]
	data := codec.Encode(&saved)
	d.isSaving = true
	var writeErr, removeErr error
	d.Loop.RunBackground(func() {
		writeErr = storage.WriteFile(d.FS, getHolderPath(newTime), data)
		for _, fileTime := range expired {
			removeErr = cmp.Or(removeErr, d.FS.Remove(getHolderPath(fileTime)))
		}
	}, func() {
		if d.isSaving = false; writeErr == nil {
			d.unsaved, d.fileTimes = d.unsaved[len(saved):], append(d.fileTimes, newTime)
		}
		if err := cmp.Or(writeErr, removeErr); err != nil {
			d.Loop.Logger().Warn("could not save a holder list", "error", err)
		}
	})
}

// findSuccessor returns the index of the first set whose blocks all follow the one that query selects.
func (d *directory) findSuccessor(query protocol.SegmentQuery) int {
	sets := d.sets[query.Shard]
	return sort.Search(len(sets), func(index int) bool {
		if query.Height > 0 {
			return sets[index].headHeight >= query.Height
		}
		return sets[index].headTime > query.Timestamp
	})
}

// findFirstHeight returns the first height of the set that covers height, or 1 if every known set is later.
func (d *directory) findFirstHeight(shard protocol.ShardID, height protocol.Height) protocol.Height {
	if successor := d.findSuccessor(protocol.SegmentQuery{Shard: shard, Height: height}); successor > 0 {
		return d.sets[shard][successor-1].headHeight + 1
	}
	return 1
}

// knowsHolders reports whether the set that covers query is known.
func (d *directory) knowsHolders(query protocol.SegmentQuery, retentionTime protocol.Timestamp) bool {
	sets, successor := d.sets[query.Shard], d.findSuccessor(query)
	return successor == len(sets) || !sets.lacksPredecessor(successor, retentionTime)
}

// isQueryExpired reports whether query selects a block that is known to be older than protocol.HistoryRetention.
func (d *directory) isQueryExpired(query protocol.SegmentQuery, retentionTime protocol.Timestamp) bool {
	if query.Height == 0 {
		return isExpired(query.Timestamp, retentionTime)
	}
	sets, successor := d.sets[query.Shard], d.findSuccessor(query)
	return successor < len(sets) && isExpired(sets[successor].headTime, retentionTime)
}

// findSets returns the set that covers query and its successor, as far as they are known.
func (d *directory) findSets(query protocol.SegmentQuery) holderSets {
	sets, successor := d.sets[query.Shard], d.findSuccessor(query)
	return sets[max(successor-1, 0):min(successor+1, len(sets))]
}

// isLeaving reports whether validator id has lost its seat or requested its exit.
func (d *directory) isLeaving(id protocol.ValidatorID) bool {
	return d.root != nil && (!isSeated(d.root, id) || d.root.Validators[id].Membership.IsExitRequested)
}

// listReplacements returns the validators that also hold the blocks of sets[0]: the other holders of the later sets, in
// order, until each leaving holder has a replacement that is not leaving. So an exit removes nobody from the result.
func (d *directory) listReplacements(sets holderSets) (replacements []protocol.ValidatorID) {
	var missingCount int
	for _, id := range sets[0].holders {
		if d.isLeaving(id) {
			missingCount++
		}
	}
	for _, set := range sets[1:] {
		for _, id := range set.holders {
			if missingCount == 0 {
				return replacements
			}
			if !slices.Contains(sets[0].holders, id) && !slices.Contains(replacements, id) {
				if replacements = append(replacements, id); !d.isLeaving(id) {
					missingCount--
				}
			}
		}
	}
	return replacements
}

// listSeatedHolders returns the seated holders and replacements of the set that covers query, which must be known.
func (d *directory) listSeatedHolders(query protocol.SegmentQuery) []protocol.ValidatorID {
	sets := d.sets[query.Shard][d.findSuccessor(query)-1:]
	return slices.DeleteFunc(slices.Concat(sets[0].holders, d.listReplacements(sets)), func(id protocol.ValidatorID) bool { return !isSeated(d.root, id) })
}

// listHolders returns the validators that may answer query, the more likely ones first and otherwise at random.
func (d *directory) listHolders(query protocol.SegmentQuery) []protocol.ValidatorID {
	var seated, unseated []protocol.ValidatorID
	addHolders := func(ids []protocol.ValidatorID) {
		for _, index := range d.Loop.Random().Perm(len(ids)) {
			if id := ids[index]; d.root == nil || isSeated(d.root, id) {
				seated = append(seated, id)
			} else {
				unseated = append(unseated, id)
			}
		}
	}
	for index, set := range d.findSets(query) {
		addHolders(set.holders)
		if index == 0 {
			addHolders(d.listReplacements(d.sets[query.Shard][max(d.findSuccessor(query)-1, 0):]))
		}
	}
	return append(seated, unseated...)
}

// listReferrals returns as many distinct results of listHolders as fit in a Response.
func (d *directory) listReferrals(query protocol.SegmentQuery) (referrals []protocol.ValidatorID) {
	for _, id := range d.listHolders(query) {
		if len(referrals) < maxReferrals && !slices.Contains(referrals, id) {
			referrals = append(referrals, id)
		}
	}
	return referrals
}

// listOwnHeights returns the heights of shard that this validator must keep, as a holder or a replacement. It makes
// one pass, because a call of listReplacements for each set would take quadratic time.
func (d *directory) listOwnHeights(shard protocol.ShardID, retentionTime protocol.Timestamp) heightSet {
	var ranges []heightRange
	sets := d.sets[shard]
	var isSelfListed bool // In sets[index:].
	// precedingIDs holds up to holderCount validators that are not leaving, and precede this one in sets[index:].
	var precedingIDs []protocol.ValidatorID
	for index, set := range slices.Backward(sets) {
		for _, id := range slices.Backward(set.holders) {
			if id == d.Self {
				isSelfListed, precedingIDs = true, precedingIDs[:0]
			} else if len(precedingIDs) < holderCount && !d.isLeaving(id) && !slices.Contains(precedingIDs, id) {
				precedingIDs = append(precedingIDs, id)
			}
		}
		isHolder := isSelfListed && len(precedingIDs) < len(set.holders)
		if !isHolder || index+1 < len(sets) && retentionTime.Sub(sets[index+1].headTime) > protocol.HistoryDuration {
			continue
		}
		heights := heightRange{set.headHeight - min(set.headHeight, overlapBlocks) + 1, unboundedHeight}
		if index > 0 { // A mover starts from the snapshot after the previous epoch's first block.
			heights.first = max(heights.first, min(sets[index-1].headHeight+1, set.headHeight)+1)
		}
		if index+1 < len(sets) {
			heights.last = sets[index+1].headHeight
		}
		ranges = append(ranges, heights)
	}
	return newHeightSet(ranges)
}

// holdsAnyBlock reports whether this validator is in a retained set.
func (d *directory) holdsAnyBlock() bool {
	return slices.ContainsFunc(d.sets, func(sets holderSets) bool { return slices.ContainsFunc(sets, d.hasSelf) })
}

func (d *directory) hasSelf(set holderSet) bool { return slices.Contains(set.holders, d.Self) }
