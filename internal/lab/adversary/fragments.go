package adversary

import (
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/internal/service/broadcast/broadcasttest"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// applyProposalHookToFragments makes a behavior that alters or withholds its own proposals do so at every
// block size: it decodes the fragments that the honest core sends, and passes the proposal to the hook.
func applyProposalHookToFragments(i *interceptor) {
	applyHookToFragments(i, func(proposal *shard.Proposal) []protocol.ValidatorID {
		if term, isOpen := i.findTerm(proposal.Block.Header.Shard, proposal.Block.Header.Term); isOpen {
			return term.Committee.Members
		}
		return nil
	})
	applyHookToFragments(i, func(*simplex.Proposal) []protocol.ValidatorID { return i.getRoot().Assignment.Root.Members })
}

func applyHookToFragments[T any, P messagePointer[T]](i *interceptor, listRecipients func(P) []protocol.ValidatorID) {
	proposalHook, relayHook := i.sendHooks[P(nil).Kind()], i.sendHooks[new(broadcast.Fragment[P]).Kind()]
	if proposalHook == nil || i.keepsFragments {
		return
	}
	var observer broadcasttest.Observer[T, P]
	dropSends[broadcast.Reminder[P]](i)
	interceptSends(i, func(fragment *broadcast.Fragment[P], peers []protocol.ValidatorID) {
		switch proposal := observer.ObserveSend(fragment); {
		case proposal != nil:
			proposalHook(proposal, listRecipients(proposal))
		case len(fragment.ForwardTo) > 0:
		case relayHook != nil:
			relayHook(fragment, peers)
		default:
			i.transmitMessage(fragment, peers...)
		}
	})
}
