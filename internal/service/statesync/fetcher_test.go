package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

func TestS4FetchedHeaderMustHaveTheFinalHash(t *testing.T) {
	n := newTestNetwork(t, 1, 1, 1, 0)
	n.runRounds(2)
	header := *n.root.GetHead(0)
	fetcher, response := &n.validators[0].chain.fetcher, &BlockResponse{Height: header.Height, Headers: []*protocol.ShardHeader{&header}}
	require.NoError(t, fetcher.storeResponse(response, 0))
	header.StateRoot[0]++
	require.ErrorContains(t, fetcher.storeResponse(response, 0), "has hash")
}

// PayloadRoot covers the witnesses only through WitnessHash, and a stored block that does not execute stops the validator.
func TestS4FetchedBodyMustHaveItsWitnesses(t *testing.T) {
	n := newTestNetwork(t, 1, 1, 1, 0)
	fetcher, transfer := &n.validators[0].chain.fetcher, &protocol.Transfer{Payments: []protocol.Payment{{Amount: 1}}}
	transfer = transfer.WithWitness(&protocol.PayeeProof{Exists: true, RootHeight: 1})
	body := protocol.ShardBody{Transfers: []*protocol.Transfer{transfer}, Debits: []protocol.Debit{{Result: protocol.ResultCommitted}}}
	body.WitnessHash = protocol.HashWitnesses(body.Transfers)
	header := &protocol.ShardHeader{Height: 5, TransferCount: 1}
	header.PayloadRoot, header.PayloadSize = body.ComputeHashAndSize()
	fetcher.store.blocks.addFinalHeader(header, header.Hash())
	storeBody := func() error {
		return fetcher.storeResponse(&BlockResponse{Height: header.Height, Headers: []*protocol.ShardHeader{header}, Bodies: [][]byte{codec.Encode(&body)}}, 0)
	}
	body.Transfers[0] = transfer.WithWitness(&protocol.PayeeProof{Exists: true, RootHeight: 2})
	require.Equal(t, header.PayloadRoot, body.Hash())
	require.ErrorIs(t, storeBody(), protocol.ErrInvalidPayload)
	require.Nil(t, fetcher.store.blocks.findFinalBlock(header.Height))
	body.Transfers[0] = transfer
	require.NoError(t, storeBody())
	require.NotNil(t, fetcher.store.blocks.findFinalBlock(header.Height))
}
