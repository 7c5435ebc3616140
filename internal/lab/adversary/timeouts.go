package adversary

import (
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// sendFalseTimeouts votes to end every honest leader's term at once, and never a colluder's.
func sendFalseTimeouts(i *interceptor) {
	filterSends(i, func(vote *shard.TimeoutVote) bool {
		term, isOpen := i.findTerm(vote.Shard, protocol.NewTermNumber(vote.Term, protocol.MaxAttempt))
		return isOpen && !i.isColluder(term.Leader)
	})
	i.repeatTimeoutVotes(func(term, _ *rootchain.Term) bool { return !i.isColluder(term.Leader) })
}

// repeatTimeoutVotes votes in every round to end the current term and the next one, where isTarget is true.
func (i *interceptor) repeatTimeoutVotes(isTarget func(term, successor *rootchain.Term) bool) {
	i.repeatWhileActive(i.parameters.RootInterval, func() {
		for _, record := range i.getRoot().ListOpenShards() {
			for index, term := range []*rootchain.Term{&record.Term, &record.Successors[0]} {
				if !term.Committee.HasMember(i.config.ID) || !isTarget(term, &record.Successors[index]) {
					continue
				}
				timeout := protocol.Timeout{Shard: record.Head.Shard, Term: term.GetIndex()}
				vote := &shard.TimeoutVote{Timeout: timeout, Signature: i.signer.SignTimeout(timeout)}
				for _, successor := range record.Successors[index:] {
					i.transmitMessage(vote, successor.Leader)
				}
			}
		}
	})
}

// resignInTurn tries to pass a shard's leadership from one colluder to the next. It proposes nothing as a leader, and
// votes to end its own term and each one that a colluder follows.
func resignInTurn(i *interceptor) {
	withholdShardProposals(i)
	i.repeatTimeoutVotes(func(term, successor *rootchain.Term) bool {
		return term.Leader == i.config.ID || i.isColluder(successor.Leader)
	})
}
