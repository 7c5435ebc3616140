package invariant

import (
	"fmt"

	"github.com/salvora/salvora/internal/core/ledger"
)

// checkSnapshot returns an error unless a validator that has only the chunks of state can load it.
func (l *Ledger) checkSnapshot(state *ledger.State) error {
	importer := ledger.NewImporter(l.config, state.Header())
	for index := range state.ChunkCount() {
		chunk, err := ledger.DecodeChunk(state.Header(), state.EncodeChunk(index))
		if err != nil {
			return fmt.Errorf("P1: chunk %d of a snapshot does not load: %w", index, err)
		}
		importer.Add(chunk)
	}
	loaded, err := importer.Finish()
	if err != nil {
		return fmt.Errorf("P1: a snapshot does not load: %w", err)
	}
	if loaded.Roots() != state.Roots() {
		return fmt.Errorf("P1: a snapshot loads with the roots %+v, expected %+v", loaded.Roots(), state.Roots())
	}
	return nil
}
