package ledger_test

import (
	"encoding/hex"
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/protocol"
)

const stateVectorsPath = "../../../protocol/testdata/state_vectors.json"

var shouldUpdate = flag.Bool("update", false, "rewrite "+stateVectorsPath)

func TestProofsMatchPublishedVectors(t *testing.T) {
	n := ledgertest.NewNetwork(2, 20, 0)
	n.Genesis.ProtocolVersion = 0 // The vectors are of the first version.
	n.BindGenesis()
	transfer, absentAddress := n.NewTransfer(n.Accounts[0][0], n.Accounts[1][0].Address, 300), protocol.Address{}
	for n.Root.Slots.GetOwner(absentAddress) != 0 {
		absentAddress[0]++
	}
	state := n.CommitBlock(0, transfer).State
	encodeValue := func(value codec.Value, err error) string {
		require.NoError(t, err)
		return hex.EncodeToString(codec.Encode(value))
	}
	actual := map[string]string{
		"header":               encodeValue(state.Header(), nil),
		"transfer":             encodeValue(transfer, nil),
		"absent_address":       encodeValue(&absentAddress, nil),
		"payer_balance_proof":  encodeValue(state.ProveBalance(transfer.Payer)),
		"absent_balance_proof": encodeValue(state.ProveBalance(absentAddress)),
		"outcome_proof":        encodeValue(state.ProveOutcome(transfer.Payer, transfer.Key())),
	}
	codectest.RequireVectors(t, stateVectorsPath, actual, *shouldUpdate)
}
