package adversary

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// applyProposalHookToFragments makes a behavior that alters or withholds its own proposals do so at every
// block size: it decodes the fragments that the honest core sends, and passes the proposal to the hook.
func applyProposalHookToFragments(i *interceptor) {
	proposalHook, relayHook := i.sendHooks[shard.KindProposal], i.sendHooks[shard.KindFragment]
	if proposalHook == nil {
		return
	}
	var decoder *erasure.Decoder
	var newest protocol.BlockReference
	dropSends[shard.Manifest](i)
	interceptSends(i, func(fragment *shard.Fragment, peers []protocol.ValidatorID) {
		block := fragment.Manifest.Block
		term, isOpen := i.findTerm(block.Shard, block.Term)
		if !isOpen || term.Leader != i.config.ID {
			if relayHook != nil {
				relayHook(fragment, peers)
			} else {
				i.transmitMessage(fragment, peers...)
			}
			return
		}
		if block.Shard != newest.Shard || block.Term != newest.Term || block.Height > newest.Height {
			newest, decoder = block, erasure.NewDecoder(fragment.Manifest.Commitment)
		}
		if proposal := new(shard.Proposal); block == newest && codec.Decode(decoder.AddFragment(&fragment.Part, nil), proposal) == nil {
			proposalHook(proposal, term.Committee.Members)
		}
	})
}
