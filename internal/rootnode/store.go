package rootnode

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/rootchain"
	"github.com/salvora/salvora/internal/storage"
	"github.com/salvora/salvora/protocol"
)

// store holds the final root chain: the newest state, the state that opened its epoch, the blocks of
// that epoch and the previous one, and all transitions.
type store struct {
	fs          storage.FS
	transitions *transitionLog
	head        finalState
	opening     finalState          // The state that opened head's epoch.
	pruneHeight protocol.RootHeight // The height that opened the epoch before it.
	blocks      *storage.Log
	locations   []storage.Location // Of consecutive blocks, the last of which is head's.
}

// openStore recovers the newest state that the checkpoint and the blocks after it yield. Damaged data
// is discarded: it is all final, so peers have it too.
func openStore(filesystem storage.FS, genesis *rootchain.State, logger *slog.Logger) (*store, error) {
	s := &store{fs: filesystem, head: finalState{state: genesis}}
	var err error
	if s.transitions, err = openTransitionLog(filesystem, genesis); err != nil {
		return nil, fmt.Errorf("open %s: %w", transitionDirectory, err)
	}
	if err = s.loadCheckpoint(); errors.Is(err, storage.ErrCorrupt) {
		logger.Warn("ignoring a damaged root checkpoint", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("load %s: %w", checkpointFile, err)
	}
	s.opening = s.head
	if s.blocks, err = storage.OpenLog(filesystem, blockDirectory); err != nil {
		return nil, fmt.Errorf("open %s: %w", blockDirectory, err)
	}
	if err = s.replayBlocks(); err != nil {
		return nil, fmt.Errorf("replay %s: %w", blockDirectory, err)
	}
	return s, nil
}

func (s *store) loadCheckpoint() error {
	data, err := storage.ReadFile(s.fs, checkpointFile)
	if err != nil {
		return err
	}
	var checkpoint Checkpoint
	if err := codec.Decode(data, diskRecord{&checkpoint}); err != nil {
		return err
	}
	if err := checkNetwork(checkpoint.Closing.Proof, s.head.state.Network); err != nil {
		return err
	}
	s.head, err = decodeCheckpoint(&checkpoint)
	return err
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
		return s.replayBlock(data)
	})
	if err != nil || lastHeight == s.head.state.Height {
		return err
	}
	return s.discardBlocks()
}

func (s *store) replayBlock(data []byte) error {
	block := new(FinalBlock)
	if err := codec.Decode(data, diskRecord{block}); err != nil {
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

// discardBlocks empties a block log that does not end at head.
func (s *store) discardBlocks() error {
	s.locations = nil
	return s.blocks.Reset()
}

func (s *store) advanceHead(next finalState) error {
	s.head = next
	if next.block.Proof.Header.Kind != protocol.RootClosing {
		return nil
	}
	s.pruneHeight, s.opening = s.opening.state.Height, next
	return s.transitions.appendTransition(&protocol.EpochTransition{Proof: *next.block.Proof, Next: *next.state.Assignment.Root})
}

// appendBlock makes head's child the new head. Without mustSync a crash may lose it.
func (s *store) appendBlock(next finalState, mustSync bool) error {
	location, err := s.blocks.Append(uint64(next.state.Height), codec.Encode(diskRecord{next.block}))
	if err == nil && mustSync {
		err = s.blocks.Sync()
	}
	if err != nil {
		return fmt.Errorf("store root block %d: %w", next.state.Height, err)
	}
	s.locations = append(s.locations, location)
	return s.advanceHead(next)
}

// installCheckpoint durably replaces head with a later epoch-opening state.
func (s *store) installCheckpoint(opening finalState) error {
	s.head, s.opening, s.locations = opening, opening, nil
	if err := s.saveCheckpoint(); err != nil {
		return err
	}
	return s.discardBlocks()
}

// saveCheckpoint makes the epoch-opening state durable and prunes the blocks before the previous
// epoch. Until then, recovery derives that state and its transition from the blocks.
func (s *store) saveCheckpoint() error {
	if err := s.transitions.syncLog(); err != nil {
		return fmt.Errorf("sync %s: %w", transitionDirectory, err)
	}
	if err := storage.WriteFile(s.fs, checkpointFile, codec.Encode(diskRecord{s.opening.encodeCheckpoint()})); err != nil {
		return fmt.Errorf("write %s: %w", checkpointFile, err)
	}
	if keptCount := int(s.head.state.Height - s.pruneHeight); keptCount < len(s.locations) {
		s.locations = slices.Clone(s.locations[len(s.locations)-keptCount:])
	}
	return s.blocks.Prune(uint64(s.pruneHeight) + 1)
}

// getFirstHeight returns the height of the oldest stored block, or of head's child if there is none.
func (s *store) getFirstHeight() protocol.RootHeight {
	return s.head.state.Height + 1 - protocol.RootHeight(len(s.locations))
}

// readBlocks returns one response's worth of blocks, from a height of at least getFirstHeight. With
// an error it returns the blocks before it.
func (s *store) readBlocks(from protocol.RootHeight) (blocks []*FinalBlock, err error) {
	totalSize := 0
	for height := from; height <= s.head.state.Height && len(blocks) < maxResponseItems && totalSize < targetResponseSize; height++ {
		block := new(FinalBlock)
		size, err := readRecord(s.blocks, s.locations[height-s.getFirstHeight()], block)
		if err != nil {
			return blocks, fmt.Errorf("read root block %d: %w", height, err)
		}
		blocks, totalSize = append(blocks, block), totalSize+size
	}
	return blocks, nil
}

// getProgress returns the request for whatever follows the stored data.
func (s *store) getProgress() SyncRequest {
	return SyncRequest{Height: s.head.state.Height, Epoch: s.head.state.Epoch, TransitionCount: s.transitions.getCount()}
}
