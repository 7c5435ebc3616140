package rootnode

import (
	"fmt"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/schedule"
)

// finalState is a state of the final chain and the block that produced it, which is nil at genesis.
type finalState struct {
	state *rootchain.State
	block *FinalBlock
}

// applyBlock returns the state after block. It does not verify the block's proof.
func (f finalState) applyBlock(block *FinalBlock) (finalState, error) {
	state, err := f.state.Apply(block.getBlock())
	if err != nil {
		return finalState{}, fmt.Errorf("apply final root block %d: %w", block.Proof.Header.Height, err)
	}
	return finalState{state, block}, nil
}

// encodeCheckpoint returns the checkpoint of a state whose header has a StateHash.
func (f finalState) encodeCheckpoint() *Checkpoint {
	return &Checkpoint{Block: f.block, State: f.state.Encode()}
}

// decodeCheckpoint checks the body and the state against the header. It does not verify the
// header's proof.
func decodeCheckpoint(checkpoint *Checkpoint) (finalState, error) {
	header := &checkpoint.Block.Proof.Header
	if hash := checkpoint.Block.Body.Hash(); hash != header.BodyHash {
		return finalState{}, fmt.Errorf("checkpoint at root height %d has body hash %s, expected %s",
			header.Height, hash, header.BodyHash)
	}
	state, err := schedule.DecodeState(checkpoint.State, header)
	if err != nil {
		return finalState{}, fmt.Errorf("checkpoint at root height %d: %w", header.Height, err)
	}
	return finalState{state, checkpoint.Block}, nil
}
