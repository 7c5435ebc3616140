package statesync

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// maxCertifyingCommittees bounds the past committees of a shard that are remembered as sources.
const maxCertifyingCommittees = 2

// Service stores and serves the data of every shard on the validator's disk, and syncs the open ones.
type Service struct {
	// OnLight, if set, reports that the validator has given up on an open shard under its load, and later that it has
	// reached the head or closed the shard.
	OnLight func(shard protocol.ShardID, isLight bool)

	loop        host.Host
	self        protocol.ValidatorID
	config      *ledger.Config
	loadGenesis func(protocol.ShardID) (*ledger.State, error)
	root        *rootchain.State // nil until ObserveRoot
	replicas    []*replica       // by shard
	suspension  suspension       // the latest of any chain
	// isRootSlow is Update.IsSlow, and isRootLagging adds Update.IsCatchingUp.
	isRootSlow, isRootLagging bool
}

// replica is the validator's copy of one shard, which is empty for most shards.
type replica struct {
	store *store
	chain *Chain // nil unless the shard is open
	// isRebuilding marks a chain that the service opened itself, to write a checkpoint's snapshot.
	isRebuilding bool
	// deletionTime is the earliest monotonic time at which a closed shard is deleted.
	deletionTime time.Duration
	// certifyingCommittees certified the latest final blocks, so their members hold the data (S16).
	certifyingCommittees []*protocol.Committee
}

// NewService recovers the shard data in fs and starts serving it. loadGenesis returns a shard's state
// at height 0; it runs off the loop, and if it fails, that state is downloaded like any checkpoint.
func NewService(
	loop host.Host,
	fs storage.FS,
	self protocol.ValidatorID,
	config *ledger.Config,
	loadGenesis func(protocol.ShardID) (*ledger.State, error),
) (*Service, error) {
	s := &Service{loop: loop, self: self, config: config, loadGenesis: loadGenesis}
	var stores []*store
	for shard := range protocol.ShardID(config.Parameters.ShardCount) {
		opened, err := openStore(loop, fs, config.Network, shard)
		if err != nil {
			return nil, fmt.Errorf("recover shard %d: %w", shard, err)
		}
		opened.onDurable = func() {
			if chain := s.findChain(shard); chain != nil {
				chain.advanceState()
			}
		}
		stores, s.replicas = append(stores, opened), append(s.replicas, &replica{store: opened})
	}
	startServer(loop, stores, func(shard protocol.ShardID) bool { return s.root != nil && isExemptSource(s.root, self, shard) })
	host.HandleShared(loop, func(from protocol.ValidatorID, response *BlockResponse) error {
		if chain := s.findChain(response.Shard); chain != nil {
			return chain.handleBlocks(from, response)
		}
		return nil
	})
	host.HandleShared(loop, func(from protocol.ValidatorID, response *ChunkResponse) error {
		if chain := s.findChain(response.Request.Shard); chain != nil {
			return chain.handleChunk(from, response)
		}
		return nil
	})
	return s, nil
}

func (s *Service) findChain(shard protocol.ShardID) *Chain {
	if int(shard) >= len(s.replicas) {
		return nil
	}
	return s.replicas[shard].chain
}

// Open starts to drive shard, which must not be open, to the root's head. onFinal reports each durable
// final state in height order, with a nil Block after a snapshot was loaded. It may run inside
// ObserveRoot and Stage but never inside Open or itself, and it may call Stage and Close.
func (s *Service) Open(shard protocol.ShardID, onFinal func(*ledger.Execution)) *Chain {
	opened := s.replicas[shard]
	if opened.isRebuilding {
		opened.chain.Close()
	}
	if opened.chain != nil {
		panic(fmt.Sprintf("statesync: shard %d is already open", shard))
	}
	opened.chain = newChain(s, opened, onFinal)
	s.loop.Post(opened.chain.observeHead)
	return opened.chain
}

// ObserveRoot takes the heads, checkpoints and committees of a final root state, advances the open
// shards and prunes. Root heights may jump, but must not decrease.
func (s *Service) ObserveRoot(root *rootchain.State) {
	previous := s.root
	s.root = root
	for shard, current := range s.replicas {
		record := root.Shards[shard]
		if previous != nil {
			current.recordCertifier(&previous.Shards[shard].Term, record.Head)
		}
		current.recordCertifier(&record.Term, record.Head)
		current.store.blocks.markFinal(record.Head.Height, record.HeadHash)
		current.store.restoreBlocks(record)
		current.store.recent.observeRoot(s.loop.Elapsed(), root, current.store.shard)
		if !current.store.isEmpty() {
			current.store.pruneData(root)
		}
		if current.chain != nil {
			current.chain.observeHead()
		}
		if current.isRebuilding || (current.chain == nil && !current.store.isEmpty()) {
			s.maintainClosedShard(current, record)
		}
	}
}

func (r *replica) recordCertifier(term *rootchain.Term, head *protocol.ShardHeader) {
	if term.GetIndex() == head.Term.GetIndex() && !slices.Contains(r.certifyingCommittees, term.Committee) {
		r.certifyingCommittees = bounded.Append(r.certifyingCommittees, term.Committee, maxCertifyingCommittees)
	}
}

// maintainClosedShard applies S16: the data stays until a committee of an epoch after all of it has
// certified a final block, which proves that a quorum of that committee holds the state (S1).
func (s *Service) maintainClosedShard(closed *replica, record *rootchain.ShardRecord) {
	stored := closed.store
	isSuperseded := record.Head.Epoch > stored.lastEpoch || record.IsClosed
	// Peers can verify only the snapshots of the root's checkpoints. A validator that stopped before it
	// wrote one may hold the last copy of the shard, so it replays its blocks to write one now.
	needsRebuild := !isSuperseded && stored.blocks.findFinalBlock(record.Head.Height) != nil && !stored.hasAnySnapshot(record.Checkpoints)
	switch {
	case closed.isRebuilding && !needsRebuild:
		closed.chain.Close()
	case !closed.isRebuilding && needsRebuild:
		s.Open(stored.shard, func(*ledger.Execution) {})
		closed.isRebuilding = true
	case !isSuperseded || stored.isWriting() || stored.partial.isAheadOf(s.root) || s.root.IsAssigned(s.self, stored.shard):
		closed.deletionTime = drawDeletionTime(s.loop, s.root)
	case s.loop.Elapsed() < closed.deletionTime:
	case len(stored.blocks.findRetainedHeights(record.Head.Height+1)) > 0:
		stored.removeSnapshots()
	default:
		s.loop.Logger().Info("deleting the data of a former shard", "shard", stored.shard)
		stored.removeAll()
	}
}

// ReadFinalBlocks returns the stored final blocks of shard at consecutive heights starting at from: at
// least one if that block is stored, and more while their encodings total at most maxBytes.
func (s *Service) ReadFinalBlocks(shard protocol.ShardID, from protocol.Height, maxBytes int) []*protocol.ShardBlock {
	if int(shard) >= len(s.replicas) {
		return nil
	}
	stored := s.replicas[shard].store
	var blocks []*protocol.ShardBlock
	for entry := stored.blocks.findFinalBlock(from); entry != nil; entry = stored.blocks.findFinalBlock(entry.header.Height + 1) {
		maxBytes -= int(entry.size)
		if maxBytes < 0 && len(blocks) > 0 {
			break
		}
		block, err := stored.blocks.readBlock(entry)
		if !stored.checkRead(err) {
			break
		}
		blocks = append(blocks, block)
	}
	return blocks
}

// RetainBlocks keeps the blocks of shard for which isRetained holds, even after the validator has left the shard. Of those
// that would otherwise be deleted, it keeps the newest maxBytes. It replaces the previous call for shard.
func (s *Service) RetainBlocks(shard protocol.ShardID, isRetained func(protocol.Height) bool, maxBytes uint64) {
	blocks := s.replicas[shard].store.blocks
	blocks.isRetained, blocks.maxRetainedBytes = isRetained, maxBytes
}

// ReadAncestors returns up to maxCount stored blocks that end with the parent of child, by ascending height: at least one
// if that parent is stored, and more while their encodings total at most maxBytes. It also returns the header before
// them, or nil. It follows hashes, so it finds blocks whose finality this validator has not seen.
func (s *Service) ReadAncestors(child *protocol.ShardHeader, maxCount, maxBytes int) (parent *protocol.ShardHeader, blocks []*protocol.ShardBlock) {
	stored := s.replicas[child.Shard].store
	entry := stored.blocks.findEntry(child.Height-1, child.Parent)
	for ; entry != nil && entry.isStored && len(blocks) < maxCount; entry = stored.blocks.findEntry(entry.header.Height-1, entry.header.Parent) {
		if maxBytes -= int(entry.size); maxBytes < 0 && len(blocks) > 0 {
			break
		}
		block, err := stored.blocks.readBlock(entry)
		if !stored.checkRead(err) {
			break
		}
		blocks = append(blocks, block)
	}
	if entry != nil {
		parent = new(entry.header)
	}
	slices.Reverse(blocks)
	return parent, blocks
}
