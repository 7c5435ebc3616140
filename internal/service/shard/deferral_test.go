package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// All validators are honest. Members that lag at times cannot refuse an unknown payer, so they forward its transfer. The client
// then creates the payer while the leader holds that transfer, or after the leader has refused it.
func TestL3PayersThatAreCreatedLateCauseNoVoteAgainstTheLeader(t *testing.T) {
	for _, fundingDelay := range []time.Duration{700 * time.Millisecond, time.Second} {
		n := startNetwork(t, longEpoch)
		term, funder, voters := n.getTerm(), n.findAccount(0), make(map[protocol.ValidatorID]bool)
		lagging := slices.DeleteFunc(slices.Clone(term.Committee.Members), func(id protocol.ValidatorID) bool { return id == term.Leader })[:4]
		n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			var submission rootnode.Submission
			if packet.Kind == submission.Kind() && codec.Decode(packet.Payload, &submission) == nil {
				for _, vote := range submission.Items.Timeouts {
					if vote.Reason == protocol.TimeoutWithholding {
						voters[packet.From] = true
					}
				}
			}
			isBlock := packet.Kind == shard.KindProposal || packet.Kind >= host.KindBaseStateSync && packet.Kind < host.KindBaseProbe
			if isBlock && slices.Contains(lagging, packet.To) && n.world.Elapsed()%(2*time.Second) < 800*time.Millisecond {
				return hosttest.Link{Delay: 400 * time.Millisecond}
			}
			return hosttest.DefaultLink()
		})
		signPayment := func(payer *protocol.SigningKey, number uint64, payee protocol.Address) *protocol.Transfer {
			return ledgertest.SignTransfer(n.root.Network, payer, number, n.world.Now().Add(time.Minute), protocol.Payment{Payee: payee, Amount: 1})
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
