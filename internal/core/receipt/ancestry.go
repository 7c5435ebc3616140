package receipt

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// ErrBeyondHorizon reports a root block that is too old for any validator to prove whether the live chain has it.
var ErrBeyondHorizon = errors.New("root block is beyond the ancestry horizon")

// CheckAncestors returns protocol.ErrForked unless each of references is newest or an ancestor of it (S25). newest must
// not be older than any of them: times rise with heights, so a higher block is then of another chain. prove returns
// verified proofs for at most protocol.MaxAncestorProofs heights below newest.
func CheckAncestors(
	newest protocol.RootReference, references []protocol.RootReference, prove func([]protocol.RootHeight) ([]*protocol.AncestorProof, error),
) error {
	var heights []protocol.RootHeight
	for _, reference := range references {
		if reference.Height+protocol.AncestryHorizon < newest.Height {
			return fmt.Errorf("%w: %s is over %d blocks old, so nothing shows whether the live chain has it", ErrBeyondHorizon, reference, protocol.AncestryHorizon)
		}
		if reference.Height < newest.Height {
			heights = append(heights, reference.Height)
		}
	}
	ids := map[protocol.RootHeight]protocol.RootID{newest.Height: newest.ID}
	for chunk := range slices.Chunk(heights, protocol.MaxAncestorProofs) {
		proofs, err := prove(chunk)
		if err != nil {
			return err
		}
		for index, proof := range proofs {
			ids[chunk[index]] = protocol.NewRootID(proof.Hash)
		}
	}
	for _, reference := range references {
		if ids[reference.Height] != reference.ID {
			return fmt.Errorf("%w: the chain that ends at root block %s does not contain root block %s, so what that block showed may be undone",
				protocol.ErrForked, newest, reference)
		}
	}
	return nil
}
