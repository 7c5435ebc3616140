package query

import (
	"fmt"

	"github.com/salvora/salvora/internal/bounded"
	"github.com/salvora/salvora/internal/crypto"
	"github.com/salvora/salvora/internal/rootchain"
	"github.com/salvora/salvora/protocol"
)

// Each retained epoch holds a copy of the registry, so larger networks retain fewer epochs.
const (
	retainedRegistryEntries = 4096
	minRetainedEpochs       = 4
	maxRetainedEpochs       = 64
)

// EpochOpening is the root state with which an epoch opened, and the signature that seeded its assignment.
type EpochOpening struct {
	State *rootchain.State
	Seed  crypto.BLSSignature
}

// epochHistory holds the latest openings that the node has seen, with their seeds, since it started.
type epochHistory struct {
	openings  []EpochOpening
	seed      crypto.BLSSignature
	seedEpoch protocol.Epoch
}

func (h *epochHistory) observeRoot(update *rootchain.Update) {
	block := update.Block
	if block == nil {
		return
	}
	if block.Body.Seed != nil {
		h.seed, h.seedEpoch = *block.Body.Seed, block.Header.Epoch+1
	}
	if block.Header.Kind == protocol.RootClosing && h.seedEpoch == update.State.Epoch {
		h.openings = bounded.Append(h.openings, EpochOpening{update.State, h.seed}, countRetainedEpochs(update.State))
	}
}

func countRetainedEpochs(state *rootchain.State) int {
	return min(max(retainedRegistryEntries/len(state.Validators), minRetainedEpochs), maxRetainedEpochs)
}

// GetEpochOpening returns the opening of a recent epoch.
func (s *Service) GetEpochOpening(epoch protocol.Epoch) (EpochOpening, error) {
	if err := s.checkStarted(); err != nil {
		return EpochOpening{}, err
	}
	for _, opening := range s.epochs.openings {
		if opening.State.Epoch == epoch {
			return opening, nil
		}
	}
	state := s.roots.getState()
	if epoch > state.Epoch {
		return EpochOpening{}, fmt.Errorf("%w: epoch %d has not begun; validator %d is in epoch %d", ErrUnavailable, epoch, s.config.Self, state.Epoch)
	}
	return EpochOpening{}, fmt.Errorf("%w: validator %d is in epoch %d, and holds at most the last %d epochs that were seeded since it started",
		ErrPruned, s.config.Self, state.Epoch, countRetainedEpochs(state))
}
