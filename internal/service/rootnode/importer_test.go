package rootnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

func TestS4OnlyProvedDataIsImported(t *testing.T) {
	closed, open := buildChain(1), buildChain(0)
	for open.State.Height < rootchain.SnapshotInterval {
		open.Commit(&protocol.RootBody{})
	}
	opening := getFinalState(closed.Updates[closed.State.Height])
	blocks := &SyncResponse{Blocks: []*FinalBlock{getFinalState(open.Updates[1]).block}}
	snapshot := &SyncResponse{Checkpoint: getFinalState(open.Updates[open.State.Height]).encodeCheckpoint()}
	epoch := &SyncResponse{
		Transitions: []*protocol.EpochTransition{{Proof: *opening.block.Proof, Next: *closed.State.Assignment.Root}},
		Checkpoint:  opening.encodeCheckpoint(),
	}
	otherVotes := open.Updates[2].Proof.Certificate
	for name, test := range map[string]struct {
		valid *SyncResponse
		alter func(*SyncResponse)
	}{
		"block certificate":      {blocks, func(r *SyncResponse) { r.Blocks[0].Proof.Certificate = otherVotes }},
		"snapshot certificate":   {snapshot, func(r *SyncResponse) { r.Checkpoint.Block.Proof.Certificate = otherVotes }},
		"snapshot state":         {snapshot, func(r *SyncResponse) { r.Checkpoint.State = epoch.Checkpoint.State }},
		"transition certificate": {epoch, func(r *SyncResponse) { r.Transitions[0].Proof.Certificate = otherVotes }},
		"closing header":         {epoch, func(r *SyncResponse) { r.Checkpoint.Block.Proof.Header.Height++ }},
		"closing body":           {epoch, func(r *SyncResponse) { r.Checkpoint.Block.Body.Seed = &otherVotes.Signature }},
	} {
		commitCount := 0
		i := &importer{bls: open.BLS, store: openTestStore(t, storagetest.NewMemoryFS(), open), commitCheckpoint: func(finalState) { commitCount++ }}
		i.checkSigners = func(*protocol.Committee, *protocol.RootProof) {}
		i.commitBlock = func(finalState) bool {
			commitCount++
			return false
		}
		altered := codec.Clone(test.valid)
		test.alter(altered)
		require.Error(t, i.importResponse(altered), name)
		require.Zero(t, commitCount, name)
		require.NoError(t, i.importResponse(codec.Clone(test.valid)), name)
		require.Equal(t, 1, commitCount, name)
	}
}

func TestCheckpointOfTheNextBlockKeepsTheBlockLog(t *testing.T) {
	chain := buildChain(1)
	height, store := chain.State.Height, openTestStore(t, storagetest.NewMemoryFS(), chain)
	for next := protocol.RootHeight(1); next < height; next++ {
		require.NoError(t, store.appendBlock(getFinalState(chain.Updates[next]), false))
	}
	i := &importer{
		bls: chain.BLS, store: store, checkSigners: func(*protocol.Committee, *protocol.RootProof) {},
		commitBlock: func(next finalState) bool { return store.appendBlock(next, false) == nil }, commitCheckpoint: store.replaceHead,
	}
	closing := getFinalState(chain.Updates[height])
	require.NoError(t, i.importResponse(&SyncResponse{
		Transitions: []*protocol.EpochTransition{{Proof: *closing.block.Proof, Next: *chain.State.Assignment.Root}},
		Checkpoint:  closing.encodeCheckpoint(),
	}))
	require.Equal(t, height, store.head.state.Height)
	require.EqualValues(t, 1, store.getFirstHeight())
}
