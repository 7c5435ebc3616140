package shard_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/probe"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// startNetworkWithSlowDestination delays the probes of shard 1, and drops the messages of droppedKind.
func startNetworkWithSlowDestination(t *testing.T, droppedKind host.Kind) *network {
	n := startNetwork(t, longEpoch)
	committee := n.root.Shards[1].Term.Committee
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		switch {
		case packet.Kind == droppedKind:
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

func TestUnboundedGrowthBurstOfPaymentsToASlowCommittee(t *testing.T) {
	n := startNetworkWithSlowDestination(t, shard.KindCreditPush)
	payer := n.findAccount(0)
	var payee protocol.Address
	for number := range uint64(120) {
		var payments []protocol.Payment
		for len(payments) < protocol.MaxPayees { // A block merges the credits of one payee.
			if payee = sha256.Sum256(payee[:]); n.root.Slots.GetOwner(payee) == 1 {
				payments = append(payments, protocol.Payment{Payee: payee, Amount: 1})
			}
		}
		n.forwardTransfer(ledgertest.SignTransfer(n.root.Network, payer, number, n.world.Now().Add(time.Minute), payments...))
		n.world.RunFor(25 * time.Millisecond)
	}
	n.world.RunFor(2 * time.Second)
	backlog := int(n.root.GetCreditBacklog(1))
	require.GreaterOrEqual(t, backlog, 8192)
	require.LessOrEqual(t, backlog, 16_384)
}

// The leader can have refused the transfer while the credit window was full, which no block shows.
func TestL3OmittedPaymentToASlowCommitteeIsNoFault(t *testing.T) {
	n := startNetworkWithSlowDestination(t, ingress.KindForward)
	term, transfer := n.getTerm(), n.newTransfer()
	for _, member := range term.Committee.Members {
		if member != term.Leader {
			n.world.SendMessage(n.getFollower(), member, &shard.Escalation{Term: term.Number, Transfer: transfer})
		}
	}
	n.world.RunFor(3 * time.Second)
	require.Empty(t, n.root.ListExcluded())
}
