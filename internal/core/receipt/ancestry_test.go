package receipt_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

func TestS25CheckAncestorsAcceptsOnlyWhatIsProved(t *testing.T) {
	ancestor := protocol.Hash{7}
	id, newest := protocol.NewRootID(ancestor), protocol.RootReference{Height: protocol.AncestryHorizon + 10, ID: protocol.RootID{1}}
	for reference, expected := range map[protocol.RootReference]error{
		newest:                                     nil,
		{Height: 10, ID: id}:                       nil,
		{Height: 9, ID: id}:                        receipt.ErrBeyondHorizon,
		{Height: 10, ID: newest.ID}:                protocol.ErrForked,
		{Height: newest.Height, ID: id}:            protocol.ErrForked,
		{Height: newest.Height + 1, ID: newest.ID}: protocol.ErrForked,
	} {
		err := receipt.CheckAncestors(newest, []protocol.RootReference{reference}, func([]protocol.RootHeight) ([]*protocol.AncestorProof, error) {
			return []*protocol.AncestorProof{{Hash: ancestor}}, nil
		})
		require.ErrorIs(t, err, expected, reference)
	}
}
