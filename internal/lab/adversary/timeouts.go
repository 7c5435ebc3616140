package adversary

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/protocol"
)

// sendFalseTimeouts votes to end every honest leader's term at once, and never a colluder's.
func sendFalseTimeouts(i *interceptor) {
	alterSends(i, func(submission *rootnode.Submission) {
		submission.Items.Timeouts = slices.DeleteFunc(submission.Items.Timeouts, func(vote *protocol.TimeoutCertificate) bool { return vote.Reason != protocol.TimeoutHandover })
	})
	i.repeatTimeoutVotes(func(term *rootchain.Term) bool { return !i.isColluder(term.Leader) })
}

// repeatTimeoutVotes votes in every round to end the terms for which isTarget is true.
func (i *interceptor) repeatTimeoutVotes(isTarget func(*rootchain.Term) bool) {
	i.repeatWhileActive(i.parameters.RootInterval, func() {
		for _, record := range i.getRoot().Shards {
			term, id := &record.Term, record.Head.Shard
			if !isTarget(term) {
				continue
			}
			timeout := protocol.Timeout{Shard: id, Term: term.Number, Expiry: i.parameters.GetTimeoutExpiry(i.getRoot().Timestamp)}
			if vote, isMember := i.signer.SignTimeout(term.Committee, timeout); isMember {
				i.submitToRoot(protocol.RootBody{Timeouts: []*protocol.TimeoutCertificate{vote}})
			}
		}
	})
}

// resignInTurn tries to pass a shard's leadership from one colluder to the next. The leader proposes
// nothing and resigns before honest members time it out, so the root learns of no new honest signer.
func resignInTurn(i *interceptor) {
	withholdShardProposals(i)
	i.repeatTimeoutVotes(func(term *rootchain.Term) bool {
		return term.Leader == i.config.ID && i.Now().Sub(term.OpenTime) >= i.parameters.LeaderTimeout/2
	})
}
