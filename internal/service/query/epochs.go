package query

import (
	"fmt"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

// Each retained epoch holds a copy of the registry, so larger networks retain fewer epochs.
const (
	retainedRegistryEntries = 4096
	minRetainedEpochs       = rootchain.MinVerifiableEpochs + 1
	maxRetainedEpochs       = 64
)

// epochHistory holds the root states with which the latest epochs opened.
type epochHistory struct {
	openings []*rootchain.State
}

func (h *epochHistory) observeRoot(update *rootchain.Update) {
	for _, opening := range update.Openings {
		h.addOpening(opening)
	}
	if update.Block != nil && update.Block.Header.Kind == protocol.RootClosing {
		h.addOpening(update.State)
	}
}

func (h *epochHistory) addOpening(opening *rootchain.State) {
	if count := len(h.openings); count == 0 || h.openings[count-1].Epoch < opening.Epoch {
		h.openings = bounded.Append(h.openings, opening, countRetainedEpochs(opening))
	}
}

func countRetainedEpochs(state *rootchain.State) int {
	return min(max(retainedRegistryEntries/len(state.Validators), minRetainedEpochs), maxRetainedEpochs)
}

// GetEpochOpening returns the opening of a recent epoch.
func (s *Service) GetEpochOpening(epoch protocol.Epoch) (*rootchain.State, error) {
	if err := s.CheckStarted(); err != nil {
		return nil, err
	}
	for _, opening := range s.epochs.openings {
		if opening.Epoch == epoch {
			return opening, nil
		}
	}
	state := s.roots.getState()
	if epoch > state.Epoch {
		return nil, fmt.Errorf("%w: epoch %d has not begun; validator %d is in epoch %d", ErrUnavailable, epoch, s.config.Self, state.Epoch)
	}
	return nil, fmt.Errorf("%w: validator %d is in epoch %d, and holds at most the last %d epochs",
		ErrPruned, s.config.Self, state.Epoch, countRetainedEpochs(state))
}
