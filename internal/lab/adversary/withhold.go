package adversary

import (
	"net/http"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// slowLeaderPercent is the share of a timeout that a slow leader uses up.
const slowLeaderPercent = 85

func dropAllMessages(i *interceptor) {
	for kind := range kindCount {
		i.sendHooks[host.Kind(kind)] = func(host.Message, []protocol.ValidatorID) {}
	}
}

// newSilentHandler accepts each request and never answers it.
func newSilentHandler(*Adversary, http.Handler) http.Handler {
	return http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		realtime.Sleep(request.Context(), query.MaxTimeout)
		panic(http.ErrAbortHandler) // Returning would send status 200.
	})
}

// withholdBlocks leaves each own block with as few honest members as a certificate needs, and neither
// relays nor serves any block.
func withholdBlocks(i *interceptor) {
	interceptSends(i, func(proposal *shard.Proposal, _ []protocol.ValidatorID) {
		term, isOwn := i.findOwnTerm(&proposal.Block.Header)
		if !isOwn {
			return
		}
		colluders, honest := i.splitPeers(term.Committee.Members)
		honestCount := max(protocol.ShardQuorum(term.Committee.Size())-1-len(colluders), 0)
		i.transmitMessage(proposal, append(colluders, honest[len(honest)-honestCount:]...)...)
	})
	filterSends(i, func(fragment *broadcast.Fragment[*simplex.Proposal]) bool { return len(fragment.ForwardTo) > 0 })
	dropSends[broadcast.Fragment[*shard.Proposal]](i)
	dropSends[rootnode.BlockShare](i)
	dropSends[simplex.BlockResponse](i)
	dropSends[rootnode.SyncResponse](i)
	dropSends[statesync.BlockResponse](i)
	dropSends[statesync.ChunkResponse](i)
}

// withholdCertificates collects votes and publishes no result. It still sends heartbeats.
func withholdCertificates(i *interceptor) {
	alterSends(i, func(submission *rootnode.Submission) { submission.Items.Headers = nil })
	filterSends(i, func(message *simplex.Certificates) bool { return len(message.Certificates) == 0 })
}

// withholdCredits neither sends nor applies credits.
func withholdCredits(i *interceptor) {
	dropSends[shard.CreditPush](i)
	filterReceives(i, func(protocol.ValidatorID, *shard.CreditPush) bool { return false })
}

// withholdVotes votes only for colluders' shard blocks. The honest core still sends its votes on
// sample blocks to the root, so the validator keeps its work share.
func withholdVotes(i *interceptor) {
	interceptSends(i, func(vote *shard.Vote, collectors []protocol.ValidatorID) {
		if leader := collectors[0]; i.isColluder(leader) {
			i.transmitMessage(vote, leader)
		}
	})
}

// withholdRootProposals votes and sends heartbeats, so members wait a whole timeout for its block.
func withholdRootProposals(i *interceptor) {
	filterSends(i, func(proposal *simplex.Proposal) bool { return !i.isRootLeader(&proposal.Block.Header) })
}

// delayProposals sends each own block shortly before the leader would be timed out.
func delayProposals(i *interceptor) {
	var newest protocol.BlockReference
	var releaseTime time.Duration
	interceptSends(i, func(proposal *shard.Proposal, peers []protocol.ValidatorID) {
		term, isOwn := i.findOwnTerm(&proposal.Block.Header)
		if !isOwn {
			i.transmitMessage(proposal, peers...)
			return
		}
		block := proposal.Block.Header.Reference()
		if block.Shard != newest.Shard || block.Term != newest.Term {
			releaseTime = 0
		} else if block.Height <= newest.Height {
			return // A retransmission would overtake the delayed message.
		}
		newest, releaseTime = block, max(releaseTime+i.parameters.LeaderTimeout*slowLeaderPercent/100, i.Elapsed())
		i.After(releaseTime-i.Elapsed(), func() { i.transmitMessage(proposal, term.Committee.Members...) })
	})
	interceptSends(i, func(proposal *simplex.Proposal, peers []protocol.ValidatorID) {
		// The honest core has already waited for one RootInterval.
		delay := max(i.parameters.RootTimeout*slowLeaderPercent/100-i.parameters.RootInterval, 0)
		proposal, peers = codec.Clone(proposal), slices.Clone(peers)
		i.After(delay, func() { i.transmitMessage(proposal, peers...) })
	})
}
