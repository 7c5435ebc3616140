package shard

import (
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// CreditPush carries credits to the leader of Destination, unasked or in answer to a CreditPull.
type CreditPush struct {
	Destination protocol.ShardID
	Delivery    *protocol.Delivery
	// Term and OutboxRoot are those of the block that proves Delivery.
	Term       protocol.TermNumber
	OutboxRoot protocol.Hash
}

// Kind implements host.Message.
func (*CreditPush) Kind() host.Kind { return KindCreditPush }

// Code implements codec.Value.
func (p *CreditPush) Code(c *codec.Codec) {
	codec.Uint(c, &p.Destination)
	codec.Required(c, &p.Delivery)
	codec.Uint(c, &p.Term)
	p.OutboxRoot.Code(c)
}

// newCreditPush returns the credits for destination from position start, or nil if state has none.
func newCreditPush(state *ledger.State, destination protocol.ShardID, start protocol.Position) *CreditPush {
	delivery, found := state.GetDelivery(destination, start, protocol.MaxBlockPayments)
	if !found {
		return nil
	}
	return &CreditPush{Destination: destination, Delivery: delivery, Term: state.Header().Term, OutboxRoot: state.Header().OutboxRoot}
}

// outboundStream is a leader's end of the credit stream to one destination.
type outboundStream struct {
	unsettled []*CreditPush      // Oldest first.
	term      protocol.TermIndex // The destination's newest term whose leader was sent unsettled.
}

// followLeader sends the unsettled pushes again if the destination has a new term.
func (s *outboundStream) followLeader(env *environment, destination protocol.ShardID) {
	s.unsettled = slices.DeleteFunc(s.unsettled, func(push *CreditPush) bool {
		return push.Delivery.End() <= env.root.GetSettledPosition(destination, push.Delivery.Source)
	})
	if term := env.getRecipientTerm(destination); term.GetIndex() != s.term {
		s.term = term.GetIndex()
		for _, push := range s.unsettled {
			env.Loop.Send(push, term.Leader)
		}
	}
}

func (s *outboundStream) sendPush(env *environment, push *CreditPush) {
	s.unsettled = bounded.Append(s.unsettled, push, rootchain.RetainedOutboxRoots)
	env.Loop.Send(push, env.listLeaders(push.Destination)...)
}
