package rootnode

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// store holds the final root chain: the newest state, the states that peers can verify, recent
// blocks, and all transitions.
type store struct {
	fs          storage.FS
	transitions *transitionLog
	head        finalState
	opening     finalState   // The state that opened head's epoch.
	previous    []finalState // Up to rootchain.MinVerifiableEpochs earlier ones, oldest first.
	snapshot    finalState   // The newest state whose header has a StateHash, or genesis.
	blocks      *storage.Log
	locations   []storage.Location // Of consecutive blocks, the last of which is head's.
	replaySize  int                // Of the blocks since the last save.
	// The position of the newest state that was loaded from a file.
	recoveredEpoch  protocol.Epoch
	recoveredHeight protocol.RootHeight
	// The latest peers that have delivered a head and a transition to this process, or nil.
	headSource, transitionSource *protocol.ValidatorID
}

// openStore recovers the newest state that the checkpoint and the blocks after it yield. Damaged data
// is quarantined: it is all final, so peers have it too.
func openStore(filesystem storage.FS, genesis *rootchain.State, logger *slog.Logger) (*store, error) {
	s := &store{fs: filesystem, head: finalState{state: genesis}, opening: finalState{state: genesis}}
	var err error
	if s.transitions, err = openTransitionLog(filesystem, genesis); err != nil {
		return nil, fmt.Errorf("open %s: %w", transitionDirectory, err)
	}
	name, err := s.loadCheckpoint()
	if errors.Is(err, storage.ErrCorrupt) {
		logger.Warn("quarantining a damaged root checkpoint", "error", err)
		err = storage.Quarantine(filesystem, name)
	}
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", name, err)
	}
	s.snapshot, s.recoveredEpoch, s.recoveredHeight = s.head, s.head.state.Epoch, s.head.state.Height
	if s.blocks, err = storage.OpenLog(filesystem, blockDirectory); err != nil {
		return nil, fmt.Errorf("open %s: %w", blockDirectory, err)
	}
	if err = s.replayBlocks(); err != nil {
		return nil, fmt.Errorf("replay %s: %w", blockDirectory, err)
	}
	return s, nil
}

// loadCheckpoint sets head to the newest saved state. With an error, it keeps the states before that error.
func (s *store) loadCheckpoint() (lastFileName string, err error) {
	err = s.readStates(checkpointFile, func(opening finalState) {
		s.setOpening(opening)
		s.head = opening
	})
	if err != nil {
		return checkpointFile, err
	}
	return snapshotFile, s.readStates(snapshotFile, func(snapshot finalState) {
		if snapshot.state.Epoch == s.head.state.Epoch {
			s.head = snapshot
		}
	})
}

// readStates visits the states in the file name, if it exists.
func (s *store) readStates(name string, visit func(finalState)) error {
	file, err := storage.OpenChunkFile(s.fs, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for index := range file.Count() {
		data, err := file.Read(index)
		if err != nil {
			return err
		}
		var checkpoint Checkpoint
		if err := codec.Decode(data, diskRecord{&checkpoint}); err != nil {
			return err
		}
		if err := checkNetwork(checkpoint.Block.Proof, s.head.state.Network); err != nil {
			return err
		}
		state, err := decodeCheckpoint(&checkpoint)
		if err != nil {
			return err
		}
		visit(state)
	}
	return nil
}

// listOpenings returns the known states that a closing block opened, oldest first. A client needs two
// to verify an assignment.
func (s *store) listOpenings() []finalState {
	return slices.DeleteFunc(slices.Concat(s.previous, []finalState{s.opening}), func(opening finalState) bool { return opening.block == nil })
}

func (s *store) setOpening(next finalState) {
	s.previous, s.opening = bounded.Append(s.previous, s.opening, rootchain.MinVerifiableEpochs), next
}

func (s *store) replayBlocks() error {
	var lastHeight protocol.RootHeight
	err := s.blocks.Replay(func(key uint64, location storage.Location, data []byte) error {
		height := protocol.RootHeight(key)
		if height != lastHeight+1 {
			s.locations = nil
		}
		lastHeight, s.locations = height, append(s.locations, location)
		if height != s.head.state.Height+1 {
			return nil
		}
		s.replaySize += len(data)
		return s.replayBlock(data)
	})
	if err != nil || lastHeight == s.head.state.Height {
		return err
	}
	s.locations = nil
	return s.blocks.Quarantine() // The log does not end at head.
}

func (s *store) replayBlock(data []byte) error {
	block, err := decodeBlockRecord(data)
	if err != nil {
		return err
	}
	if err := checkNetwork(block.Proof, s.head.state.Network); err != nil {
		return err
	}
	next, err := s.head.applyBlock(block)
	if err != nil {
		return err
	}
	return s.advanceHead(next)
}

func (s *store) advanceHead(next finalState) error {
	s.head = next
	if next.block.Proof.Header.StateHash != (protocol.Hash{}) {
		s.snapshot = next
	}
	if next.block.Proof.Header.Kind != protocol.RootClosing {
		return nil
	}
	s.setOpening(next)
	if stored := s.transitions.readProof(next.block.Proof.Header.Epoch); stored != nil && stored.Header != next.block.Proof.Header {
		if err := s.transitions.truncateLog(stored.Header.Epoch); err != nil { // A peer has sent that of a lost chain.
			return err
		}
	}
	return s.transitions.appendTransition(&protocol.EpochTransition{Proof: *next.block.Proof, Next: *next.state.Assignment.Root})
}

// appendBlock makes head's child the new head. Without mustSync a crash may lose it.
func (s *store) appendBlock(next finalState, mustSync bool) error {
	var location storage.Location
	var err error
	codec.WithEncoding(diskRecord{next.block}.Code, func(data []byte) {
		s.replaySize += len(data)
		location, err = s.blocks.Append(uint64(next.state.Height), data)
	})
	if err == nil && mustSync {
		err = s.blocks.Sync()
	}
	if err != nil {
		return fmt.Errorf("store root block %d: %w", next.state.Height, err)
	}
	s.locations = append(s.locations, location)
	return s.advanceHead(next)
}

// replaceHead jumps to a later epoch's opening state, or to a later snapshot of head's epoch.
func (s *store) replaceHead(next finalState) {
	if next.state.Epoch != s.head.state.Epoch {
		s.setOpening(next)
	}
	s.head, s.snapshot, s.locations = next, next, nil
}

// discardBlocks empties the block log, once the state from replaceHead is durable.
func (s *store) discardBlocks() error { return s.blocks.Reset() }

// pruneBlocks releases the blocks up to height.
func (s *store) pruneBlocks(height protocol.RootHeight) error {
	firstKey := uint64(height) + 1
	if keptCount := int(uint64(s.head.state.Height) + 1 - firstKey); keptCount < len(s.locations) {
		s.locations = slices.Clone(s.locations[len(s.locations)-keptCount:])
	}
	return s.blocks.Prune(firstKey)
}

// getFirstHeight returns the height of the oldest stored block, or of head's child if there is none.
func (s *store) getFirstHeight() protocol.RootHeight {
	return s.head.state.Height + 1 - protocol.RootHeight(len(s.locations))
}

// readBlocks returns one response's worth of blocks, from a height of at least getFirstHeight. With
// an error it returns the blocks before it.
func (s *store) readBlocks(from protocol.RootHeight) (blocks []*FinalBlock, err error) {
	for height, totalSize := from, 0; height <= s.head.state.Height && len(blocks) < maxResponseItems && totalSize < targetResponseSize; height++ {
		var block *FinalBlock
		data, err := s.blocks.Read(s.locations[height-s.getFirstHeight()])
		if err == nil {
			block, err = decodeBlockRecord(data)
		}
		if err != nil {
			return blocks, fmt.Errorf("read root block %d: %w", height, err)
		}
		blocks, totalSize = append(blocks, block), totalSize+len(data)
	}
	return blocks, nil
}

// getProgress returns the request for whatever follows the stored data.
func (s *store) getProgress() SyncRequest {
	return SyncRequest{Height: s.head.state.Height, Epoch: s.head.state.Epoch, TransitionCount: s.transitions.getCount()}
}

// getHeadPosition returns view 0 for the state that opens an epoch.
func (s *store) getHeadPosition() simplex.Position {
	position := simplex.Position{Epoch: s.head.state.Epoch}
	if block := s.head.block; block != nil && block.Proof.Header.Epoch == position.Epoch {
		position.View = block.Proof.Header.View
	}
	return position
}
