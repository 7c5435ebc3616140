package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// All validators are honest. Members that lag at times cannot refuse an unknown payer, so they forward its transfer. The client
// then creates the payer while the leader holds that transfer, or after the leader has refused it.
func TestL3PayersThatAreCreatedLateCauseNoVoteAgainstTheLeader(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, fundingDelay := range []time.Duration{700 * time.Millisecond, time.Second} {
		n := startNetwork(t, longEpoch)
		term, funder, voters := n.getTerm(), n.findAccount(0), make(map[protocol.ValidatorID]bool)
		lagging := slices.DeleteFunc(slices.Clone(term.Committee.Members), func(id protocol.ValidatorID) bool { return id == term.Leader })[:4]
		n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			if packet.Kind == shard.KindTimeoutVote {
				voters[packet.From] = true
			}
			isBlock := packet.Kind == shard.KindProposal || packet.Kind >= host.KindBaseStateSync && packet.Kind < host.KindBaseProbe
			if isBlock && slices.Contains(lagging, packet.To) && n.world.Elapsed()%(2*time.Second) < 800*time.Millisecond {
				return hosttest.Link{Delay: 400 * time.Millisecond}
			}
			return hosttest.DefaultLink()
		})
		signPayment := func(payer *protocol.SigningKey, number uint64, payee protocol.Address) *protocol.Transfer {
			return ledgertest.SignTransfer(n.root.Network, payer, number, n.world.Now().Add(ledgertest.MaxValidity), protocol.Payment{Payee: payee, Amount: 1})
		}
		for number := range uint64(1000) {
			payer := protocol.DeriveDevelopmentKey(accountCount + number)
			if n.root.Slots.GetOwner(payer.Public()) != 0 {
				continue
			}
			options := ingress.StreamOptions{Timeout: query.MaxTimeout, OnReport: func(*ingress.Report) {}}
			n.cores[lagging[number%4]].Ingress.OpenStream(options).Add([]*protocol.Transfer{signPayment(payer, 0, funder.Public())}, nil)
			n.world.After(fundingDelay, func() { n.forwardTransfer(signPayment(funder, number, payer.Public())) })
			n.world.RunFor(10 * time.Millisecond)
		}
		require.Empty(t, voters, "funding delay %v", fundingDelay)
		require.Equal(t, term.Number, n.getTerm().Number)
	}
}

// Shard 0 loses its quorum while its leader pushes a first credit for a payee in shard 1.
func TestS23SmallPaymentToANewPayeeDoesNotWaitForAStalledCommittee(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch, func(parameters *protocol.Parameters) { parameters.AccountPrice = accountPrice })
	n.world.RunFor(5 * time.Second)
	term, payee := n.getTerm(), ledgertest.FindAccount(n.root.Slots.SlotTable, 1, accountCount).Public()
	filterMessages(n, func(packet hosttest.Packet, _ *shard.Vote) bool { return term.Committee.HasMember(packet.From) })
	signPayment := func(source protocol.ShardID, amount protocol.Amount) *protocol.Transfer {
		return ledgertest.SignTransfer(n.root.Network, n.findAccount(source), 0, n.world.Now().Add(ledgertest.MaxValidity), protocol.Payment{Payee: payee, Amount: amount})
	}
	n.forwardTransfer(signPayment(0, accountPrice))
	isStaged := func() bool { return len(n.final[1].ProveStaged(payee).Bucket) > 0 }
	n.runUntil(isStaged, time.Second)

	transfer := signPayment(1, 1)
	options := ingress.StreamOptions{Timeout: query.MaxTimeout, OnReport: func(*ingress.Report) {}}
	n.cores[n.root.Shards[1].Term.Committee.Members[0]].Ingress.OpenStream(options).Add([]*protocol.Transfer{transfer}, nil)
	n.runUntil(func() bool { return n.final[1].IsDecided(transfer, transfer.Key()) }, 2*time.Second)
	balance, _ := n.final[1].GetBalance(payee)
	require.EqualValues(t, 1, balance)
	require.True(t, isStaged())
}

// The leader refuses the payer's excess, and then drains its backlog into blocks with spare capacity.
func TestL3BurstOfOnePayerAtEveryMemberCausesNoTimeoutVote(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	n.world.RunFor(3 * time.Second)
	term, busyCount := n.getTerm(), 0
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		require.NotEqual(t, shard.KindTimeoutVote, packet.Kind)
		return hosttest.Link{Delay: 20 * time.Millisecond, Jitter: 60 * time.Millisecond}
	})
	payer := n.findAccount(0)
	payments := slices.Repeat([]protocol.Payment{{Payee: payer.Public(), Amount: 1}}, 16)
	for _, member := range term.Committee.Members {
		var transfers []*protocol.Transfer
		for number := range uint64(150) {
			transfers = append(transfers, ledgertest.SignTransfer(n.root.Network, payer, uint64(member)<<32|number, n.world.Now().Add(ledgertest.MaxValidity), payments...))
		}
		n.cores[member].Ingress.OpenStream(ingress.StreamOptions{Timeout: query.MaxTimeout, OnReport: func(report *ingress.Report) {
			if report.Events[0].Status == receipt.StatusBusy {
				busyCount++
			}
		}}).Add(transfers, nil)
	}
	n.world.RunFor(12 * time.Second)
	require.Positive(t, busyCount)
}
