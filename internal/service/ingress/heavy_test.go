package ingress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

// newWeightedTransfer has payments in place of a witness.
func newWeightedTransfer(payer byte, weight int) *protocol.Transfer {
	return &protocol.Transfer{Payer: protocol.Address{payer}, Payments: make([]protocol.Payment, weight)}
}

func TestHeavyTransferWaitsForTheCertificateOfThePreviousOne(t *testing.T) {
	parameters := protocol.DefaultParameters(8, 1, time.Minute)
	controller := proposer.NewController(&parameters, new(proposer.History), 0, 0)
	var waiting backlog
	addTransfers := func(payer byte, weight, count int) {
		for range count {
			waiting.getQueue(requester{}).pushTransfer(queuedTransfer{Transfer: newWeightedTransfer(payer, weight), weight: int32(weight)})
		}
	}
	proposeBlock := func(height protocol.Height) (weight int) {
		addTransfers(1, 1, 10)
		taken := waiting.takeTransfers(nil, selection{maxWeight: 1000, skipsHeavy: !controller.CanTakeHeavy()})
		block := &protocol.ShardBlock{Header: protocol.ShardHeader{Height: height}, Body: protocol.ShardBody{Transfers: listQueuedTransfers(taken)}}
		controller.ObserveProposal(block, 0)
		return proposer.MeasureSize(block)
	}
	addTransfers(2, 5000, 3)
	require.Equal(t, 10, proposeBlock(1), "the first block of a term")
	controller.ObserveCertificate(1, 0)
	require.Equal(t, 5010, proposeBlock(2))
	require.Equal(t, 10, proposeBlock(3))
	controller.ObserveCertificate(2, 0)
	require.Equal(t, 5010, proposeBlock(4))
}

func TestOnlyHeavyTransfersMayWaitBehindAHeavyOne(t *testing.T) {
	f := newMonitorFixture()
	f.addPayments(1)
	block := &protocol.ShardBlock{Body: protocol.ShardBody{Transfers: []*protocol.Transfer{newWeightedTransfer(1, 2000)}}}
	f.addBlock(ProposedBlock{State: f.States[0], Block: block, View: f.getRoot()})
	for weight, expected := range map[int]bool{proposer.FullBlockPayments: false, proposer.FullBlockPayments + 1: true, 4000: true, 4001: false} {
		require.Equal(t, expected, f.isBehindHeavy(newWeightedTransfer(2, weight)), "weight %d", weight)
	}
	for range maxRecentBlocks {
		f.addPayments(1)
	}
	require.False(t, f.isBehindHeavy(newWeightedTransfer(2, 2000)))
}
