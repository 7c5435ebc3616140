package rootnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/protocol"
)

func newTestCheckpoint() *Checkpoint {
	return &Checkpoint{Block: &FinalBlock{Proof: &protocol.RootProof{}, Body: *newHeaderBody(&protocol.CertifiedHeader{})}, State: []byte{1}}
}

func FuzzFinalBlock(f *testing.F) { codectest.Fuzz(f, newTestCheckpoint().Block) }

func FuzzCheckpoint(f *testing.F) { codectest.Fuzz(f, newTestCheckpoint()) }

func FuzzTransitionRecord(f *testing.F) {
	codectest.Fuzz(f, &transitionRecord{Members: []protocol.ValidatorID{1, 2}})
}

func FuzzSubmission(f *testing.F) {
	codectest.Fuzz(f, &Submission{Items: newTestCheckpoint().Block.Body})
}

func FuzzSyncRequest(f *testing.F) {
	codectest.Fuzz(f, &SyncRequest{Height: 300, Epoch: 2})
}

func FuzzBlockProof(f *testing.F) {
	share := broadcast.EncodeShares([]byte("body"), 2, testRootSize)[0]
	codectest.Fuzz(f, &BlockProof{Proof: newTestCheckpoint().Block.Proof, Commitment: share.Commitment})
}

func FuzzBlockShare(f *testing.F) {
	codectest.Fuzz(f, &BlockShare{Height: 1, Share: broadcast.EncodeShares([]byte("body"), 2, testRootSize)[0]})
}

func FuzzSyncResponse(f *testing.F) {
	checkpoint := newTestCheckpoint()
	codectest.Fuzz(f, &SyncResponse{
		Transitions: []*protocol.EpochTransition{{}}, Checkpoint: checkpoint, Blocks: []*FinalBlock{checkpoint.Block},
	})
}

func TestResponseKeepsABodyEncodedUntilItsHashMatches(t *testing.T) {
	forged := newTestCheckpoint()
	forged.Block.Body.Operations = []*protocol.Operation{{Payload: make([]byte, targetResponseSize)}}
	response := &SyncResponse{keepsBodiesEncoded: true}
	require.NoError(t, codec.Decode(codec.Encode(&SyncResponse{Checkpoint: forged, Blocks: []*FinalBlock{forged.Block}}), response))
	for _, block := range []*FinalBlock{response.Checkpoint.Block, response.Blocks[0]} {
		require.ErrorContains(t, block.decodeBody(), "has body hash")
		require.Zero(t, block.Body)
	}
}
