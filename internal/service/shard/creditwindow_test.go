package shard_test

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/probe"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// startNetworkWithSlowDestination delays the probes of shard 1, and drops the messages of droppedKinds.
func startNetworkWithSlowDestination(t *testing.T, droppedKinds ...host.Kind) *network {
	n := startNetwork(t, longEpoch)
	committee := n.root.Shards[1].Term.Committee
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		switch {
		case slices.Contains(droppedKinds, packet.Kind):
			return hosttest.BlockedLink()
		case packet.Kind != new(probe.Response).Kind() || len(packet.Payload) < reputation.ProbeSize:
			return hosttest.DefaultLink()
		case committee.HasMember(packet.From):
			return hosttest.Link{Delay: 200 * time.Millisecond}
		}
		return hosttest.Link{Delay: 20 * time.Millisecond}
	})
	n.runUntil(func() bool { return n.root.IsSlow(1) }, longEpoch)
	return n
}

// newLargestTransfer returns a transfer from shard 0 to as many accounts of shard 1 as possible.
func (n *network) newLargestTransfer() *protocol.Transfer {
	n.transferCount++
	payee := protocol.Address(sha256.Sum256(binary.AppendUvarint(nil, n.transferCount)))
	var payments []protocol.Payment
	for len(payments) < protocol.MaxPayees { // A block merges the credits of one payee.
		if payee = sha256.Sum256(payee[:]); n.root.Slots.GetOwner(payee) == 1 {
			payments = append(payments, protocol.Payment{Payee: payee, Amount: 1})
		}
	}
	return ledgertest.SignTransfer(n.root.Network, n.findAccount(0), n.transferCount, n.world.Now().Add(ledgertest.MaxValidity), payments...)
}

func TestUnboundedGrowthBurstOfPaymentsToASlowCommittee(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetworkWithSlowDestination(t, shard.KindCreditPush)
	for range 120 {
		n.forwardTransfer(n.newLargestTransfer())
		n.world.RunFor(25 * time.Millisecond)
	}
	n.world.RunFor(2 * time.Second)
	backlog := int(n.root.GetCreditBacklog(1))
	require.GreaterOrEqual(t, backlog, 8192)
	require.LessOrEqual(t, backlog, 16_384)
}

// omitPayment returns whether the leader of shard 0 is replaced within 3 s after it has ignored every member's payment
// to the slow shard 1. If isWindowFull is set, the credit window stays full.
func omitPayment(t *testing.T, isWindowFull bool) (isReplaced bool) {
	// A destination that gets pushes can settle each block of credits before the window is full.
	n := startNetworkWithSlowDestination(t, shard.KindCreditPush)
	first := n.getTerm().Number
	n.runUntil(func() bool { return n.getTerm().Number.GetIndex() > first.GetIndex() }, longEpoch)
	n.world.RunFor(4 * time.Second)
	term := n.getTerm()
	for isWindowFull && !errors.Is(n.final[0].CheckAdmission(n.root, n.newTransfer()), ledger.ErrDestinationBusy) {
		require.Equal(t, term.Number, n.getTerm().Number)
		for range 8 {
			n.forwardTransfer(n.newLargestTransfer())
		}
		n.world.RunFor(25 * time.Millisecond)
	}
	transfer := n.newTransfer()
	filterMessages(n, func(_ hosttest.Packet, forward *ingress.Forward) bool { return forward.Transfers[0].ID == transfer.ID })
	require.True(t, n.root.IsSlow(1))
	n.shareTransfer(n.getFollower(), 0, transfer)
	for range 120 {
		if isWindowFull {
			n.forwardTransfer(n.newLargestTransfer(), n.newLargestTransfer(), n.newLargestTransfer())
		}
		n.world.RunFor(25 * time.Millisecond)
	}
	return n.getTerm().Number > term.Number
}

// The leader can have refused the transfer while the credit window was full.
func TestL3OmittedPaymentToASlowCommitteeIsNoFault(t *testing.T) {
	longtest.SkipIfShort(t)
	require.False(t, omitPayment(t, true))
}

func TestL3OmittedPaymentBesideAFreeCreditWindowIsAFault(t *testing.T) {
	longtest.SkipIfShort(t)
	require.True(t, omitPayment(t, false))
}

// The root cannot tell the probe delays that these leaders report from invented ones.
func TestL1ReportsOfLeadersAloneLimitNoCredits(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetworkWithSlowDestination(t)
	for range 120 {
		n.forwardTransfer(n.newLargestTransfer())
		n.world.RunFor(25 * time.Millisecond)
		require.False(t, n.root.HasCreditWindow(1))
	}
	require.Greater(t, int(n.root.GetSettledPosition(1, 0)), 2*protocol.MaxBlockPayments)
	require.True(t, n.root.IsSlow(1))
}
