package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestS13OnlyTwoHashesOfOneKindAndPositionConflict(t *testing.T) {
	vote, hash := protocol.RootStatement{Kind: protocol.RootNotarize}, protocol.Hash{1}
	require.True(t, vote.ConflictsWith(protocol.RootStatement{Kind: vote.Kind, Hash: hash}))
	for _, other := range []protocol.RootStatement{vote, {Kind: protocol.RootPropose, Hash: hash}, {Kind: vote.Kind, View: 1, Hash: hash}} {
		require.False(t, vote.ConflictsWith(other), "%+v", other)
	}
	var block protocol.BlockReference
	require.True(t, block.ConflictsWith(protocol.BlockReference{Hash: hash}))
	for _, other := range []protocol.BlockReference{block, {Shard: 1, Hash: hash}, {Epoch: 1, Hash: hash}, {Term: 1, Hash: hash}, {Height: 1, Hash: hash}} {
		require.False(t, block.ConflictsWith(other), "%+v", other)
	}
}
