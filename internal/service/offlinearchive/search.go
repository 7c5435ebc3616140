package offlinearchive

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// maxCachedSegments bounds the memory of a Searcher. The transfers of one payout are in a few segments.
const maxCachedSegments = 64

var errNoSegment = errors.New("the archive has no such segment")

// indexedSegment is a verified segment with an index of its transfers.
type indexedSegment struct {
	*export.Segment
	events map[payerID][]*export.Event
	// ownedSlots holds the slots of the payers: a shard executes only the transfers of a slot that it owns.
	ownedSlots map[versionedSlot]bool
}

type payerID struct {
	payer protocol.Address
	id    protocol.TransferID
}

type versionedSlot struct {
	slot    protocol.Slot
	version uint64
}

func newIndexedSegment(segment *export.Segment) *indexedSegment {
	s := &indexedSegment{segment, make(map[payerID][]*export.Event), make(map[versionedSlot]bool)}
	for _, block := range segment.Blocks {
		for index := range block.Events {
			if transfer := block.Events[index].Transfer; transfer != nil {
				key := payerID{transfer.Payer, transfer.ID}
				s.events[key], s.ownedSlots[versionedSlot{transfer.Payer.Slot(), block.SlotVersion}] = append(s.events[key], &block.Events[index]), true
			}
		}
	}
	return s
}

// Searcher finds transfers in an Archive. It is safe for concurrent use.
type Searcher struct {
	archive *Archive

	mutex      sync.Mutex
	cache      map[string]*indexedSegment // By path.
	readErrors map[string]error           // By path, so that a payout reads an invalid segment only once.
	shardCount int                        // 0 until a segment has been read.
}

// NewSearcher returns the Searcher of archive.
func NewSearcher(archive *Archive) *Searcher {
	return &Searcher{archive: archive, cache: make(map[string]*indexedSegment), readErrors: make(map[string]error)}
}

// SearchTransfer returns what the blocks up to the time watermark show of transfer's id: committed, rejected, conflict,
// or expired if none has it. It returns an error if a missing block could hold it.
func (s *Searcher) SearchTransfer(transfer *export.Transfer, watermark protocol.Timestamp) (receipt.Status, error) {
	// An executed transfer needs no block outside its own period.
	for _, period := range slices.Compact([]export.Period{transfer.GetExecutionPeriod(), transfer.GetIDPeriod()}) {
		period.Last = min(period.Last, watermark)
		switch found, err := s.searchPeriod(transfer, period); {
		case err != nil:
			return receipt.StatusPruned, err
		case found.event != nil:
			return found.event.Status, nil
		case found.isIDUsed:
			return receipt.StatusConflict, nil
		}
	}
	return receipt.StatusExpired, nil
}

// ProvePayment returns the proof of a committed transfer, with the newest transitions that fit in maxTransitionBytes. Its
// verifier needs a checkpoint, or Archive.GetCommittee, in place of any earlier ones.
func (s *Searcher) ProvePayment(transfer *export.Transfer, maxTransitionBytes int) (*receipt.PaymentProof, error) {
	found, err := s.searchPeriod(transfer, transfer.GetExecutionPeriod())
	if err != nil {
		return nil, err
	}
	if found.event == nil || found.event.Status != receipt.StatusCommitted {
		return nil, fmt.Errorf("transfer %s is not committed", transfer.ID)
	}
	if found.segment.ProveTransfer == nil {
		return nil, fmt.Errorf("transfer %s is in the last root block, which has no certificate", transfer.ID)
	}
	proof, byteCount := found.segment.ProveTransfer(found.event.Offset), 0
	proof.Transitions = s.archive.transitions[:found.segment.Epoch]
	for _, transition := range proof.Transitions {
		byteCount += len(transition)
	}
	for byteCount > maxTransitionBytes {
		byteCount, proof.Transitions = byteCount-len(proof.Transitions[0]), proof.Transitions[1:]
	}
	return proof, nil
}

// finding is what a search has seen of one transfer.
type finding struct {
	event    *export.Event // Its execution, or nil.
	segment  *indexedSegment
	isIDUsed bool // By another body.
	// activeTimes holds, by shard, the time of the last block of shard 0 that the search has read and that shows it active.
	activeTimes map[int]protocol.Timestamp
	// retirementTimes holds the time of each shard whose blocks, read without a gap, end with an inactive one.
	retirementTimes map[int]protocol.Timestamp
}

// searchPeriod returns an error unless it has found transfer, or has read every block of period that can hold it: those of
// one shard that owned the payer throughout, or else those of all active shards. A shard gets slots only after
// a block of shard 0 has shown it active.
func (s *Searcher) searchPeriod(transfer *export.Transfer, period export.Period) (found finding, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if period.First > period.Last {
		return found, nil
	}
	if err := s.readShardCount(); err != nil {
		return found, err
	}
	found.activeTimes, found.retirementTimes = make(map[int]protocol.Timestamp), make(map[int]protocol.Timestamp)
	likelyOwner, errs := int(transfer.Payer.Slot())%s.shardCount, make([]error, s.shardCount)
	for step := range s.shardCount {
		shard := (likelyOwner + step) % s.shardCount
		isOwner, err := s.searchShard(shard, transfer, period, &found)
		if errs[shard] = err; found.event != nil || err == nil && isOwner {
			return found, nil
		}
	}
	for shard := 1; shard < s.shardCount && errs[0] == nil; shard++ {
		if activeTime, wasActive := found.activeTimes[shard]; !wasActive || activeTime < found.retirementTimes[shard] {
			errs[shard] = nil
		}
	}
	return found, cmp.Or(errs[likelyOwner], cmp.Or(errs...))
}

func (s *Searcher) readShardCount() error {
	var firstErr error
	for _, files := range s.archive.files {
		for index := 0; index < len(files) && s.shardCount == 0; index++ {
			segment, err := s.readSegment(files[index])
			if firstErr = cmp.Or(firstErr, err); err == nil {
				s.shardCount = segment.ShardCount
			}
		}
	}
	if s.shardCount == 0 {
		return cmp.Or(firstErr, errNoSegment)
	}
	return nil
}

// searchShard reads from a block before period to one after it, and returns an error if a block between is missing. It
// reports whether shard has owned the payer at each slot version of those blocks.
func (s *Searcher) searchShard(shard int, transfer *export.Transfer, period export.Period, found *finding) (isOwner bool, gapErr error) {
	var files []segmentFile
	if shard < len(s.archive.files) {
		files = s.archive.files[shard]
	}
	nextHeight := protocol.Height(1) // Names choose where to start, and only verified segments count as read.
	for _, file := range files {
		if file.FirstTime < period.First {
			nextHeight = file.FirstHeight
		}
	}
	var readErr error
	newGapError := func() error {
		return cmp.Or(gapErr, fmt.Errorf("read height %d of shard %d: %w", nextHeight, shard, cmp.Or(readErr, errNoSegment)))
	}
	slot, ownership := transfer.Payer.Slot(), map[uint64]bool{}
	for _, file := range files {
		if file.LastHeight < nextHeight || file.FirstHeight > nextHeight && file.FirstTime > period.Last {
			continue
		}
		segment, err := s.readSegment(file)
		if readErr = cmp.Or(readErr, err); err != nil {
			continue
		}
		if isFirst := len(ownership) == 0; file.FirstHeight > nextHeight || isFirst && file.FirstHeight > 1 && file.FirstTime >= period.First {
			gapErr = newGapError()
		}
		for _, event := range segment.events[payerID{transfer.Payer, transfer.ID}] {
			if event.Transfer.BodyHash == transfer.BodyHash {
				found.event, found.segment = event, segment
				return true, nil
			}
			found.isIDUsed = true
		}
		for _, block := range segment.Blocks {
			version, activeCount := block.SlotVersion, s.shardCount-block.InactiveCount
			ownership[version] = ownership[version] || version == 0 && int(slot)%activeCount == shard || segment.ownedSlots[versionedSlot{slot, version}]
			for active := 0; shard == 0 && active < activeCount; active++ {
				found.activeTimes[active] = block.Timestamp
			}
			if delete(found.retirementTimes, shard); shard >= activeCount && gapErr == nil {
				found.retirementTimes[shard] = block.Timestamp
			}
		}
		if nextHeight, readErr = file.LastHeight+1, nil; file.LastTime > period.Last {
			return !slices.Contains(slices.Collect(maps.Values(ownership)), false), gapErr
		}
	}
	return false, newGapError()
}

func (s *Searcher) readSegment(file segmentFile) (*indexedSegment, error) {
	if s.cache[file.path] == nil && s.readErrors[file.path] == nil {
		segment, _, err := s.archive.readSegment(file)
		if err != nil {
			s.readErrors[file.path] = err
			return nil, err
		}
		if len(s.cache) == maxCachedSegments {
			clear(s.cache)
		}
		s.cache[file.path] = newIndexedSegment(segment)
	}
	return s.cache[file.path], s.readErrors[file.path]
}
