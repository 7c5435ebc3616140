package creditmodel_test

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

const balanceVectorsPath = "../../../protocol/testdata/balance_vectors.json"

var shouldUpdate = flag.Bool("update", false, "rewrite "+balanceVectorsPath)

func TestBalanceProofsMatchPublishedVectors(t *testing.T) {
	f, actual := newFixtureOfVersion(t, 0), make(map[string]string)
	addVector := func(name string, value codec.Value) { actual[name] = hex.EncodeToString(codec.Encode(value)) }
	addVector("payee", &f.payee.Address)
	f.stageCredits(f.proposePayment(5))
	f.stageCredits(f.proposePayment(7))
	f.recordBlocks(0, 2)
	addVector("unconfirmed_proof", f.proveBalance(f.States[destination]))
	f.recordBlocks(1, 0)
	require.EqualValues(t, 5, f.readBalance().Amount)
	addVector("confirmed_proof", f.proveBalance(f.States[destination]))

	start, _ := f.getTip(destination).GetStreamEnds(source)
	f.stageCredits(ledgertest.ForgeStagedDelivery(protocol.CreditClaim{Term: protocol.NewTermNumber(1, 0), Height: 3}, destination, start, make([]protocol.Payment, 16)))
	ancestor := f.getTip(destination)
	f.stageCredits()
	f.recordBlocks(0, 2)
	addVector("ancestor_proof", f.proveBalance(ancestor))
	altered, other := f.proveBalance(f.States[destination]), f.payee.Address
	other[1] ^= 1
	altered.Inbox = *f.States[destination].ProveStaged(other)
	addVector("other_bucket_proof", altered)
	codectest.RequireVectors(t, balanceVectorsPath, actual, *shouldUpdate)
}
