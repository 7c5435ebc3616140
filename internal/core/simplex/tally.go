package simplex

import (
	"fmt"
	"maps"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/protocol"
)

// minEarlyVerifiedVotes is the number of votes whose aggregation takes about as long as a pairing check.
const minEarlyVerifiedVotes = 100

// Tally turns votes into certificates, and adds those to its chain.
type Tally struct {
	chain      *Chain
	collectors map[Statement]*voting.Collector
}

// NewTally returns a tally without votes.
func NewTally(chain *Chain) *Tally {
	return &Tally{chain: chain, collectors: map[Statement]*voting.Collector{}}
}

// isCollectable limits the collectors to statements that this member knows to be current, so a
// peer cannot create one.
func (t *Tally) isCollectable(statement Statement) bool {
	proposal := t.chain.proposals[statement.View]
	isProposed := proposal != nil && proposal.getStatement(statement.Kind) == statement
	switch {
	case !t.chain.isNew(statement):
		return false
	case statement.Kind == protocol.RootFinalize:
		return isProposed || t.chain.isNotarized(statement.View, statement.Hash) // Votes can overtake the notarization.
	default:
		return statement.View == t.chain.GetView() && (statement.Kind == protocol.RootNullify || isProposed)
	}
}

// AddVote collects the vote of the member from. It returns the number of votes for the statement, or 0 if
// the vote does not count, and the certificate that the vote completes, or nil.
func (t *Tally) AddVote(from protocol.ValidatorID, vote *Vote) (voteCount int, certificate *Certificate, err error) {
	chain, statement := t.chain, vote.Statement
	if vote.Epoch != chain.Epoch || statement.Kind == protocol.RootPropose {
		return 0, nil, fmt.Errorf("root vote of kind %d and epoch %d is invalid in epoch %d", statement.Kind, vote.Epoch, chain.Epoch)
	}
	if !t.isCollectable(statement) {
		return 0, nil, nil
	}
	collector := t.collectors[statement]
	if collector == nil {
		maps.DeleteFunc(t.collectors, func(old Statement, _ *voting.Collector) bool { return !t.isCollectable(old) })
		collector = chain.config.InvalidVoters.NewCollector(chain.config.Signer.BLS(), chain.Committee, statement.GetMessage(chain.config.Network, chain.Epoch))
		t.collectors[statement] = collector
	}
	if !collector.Add(from, vote.Signature) {
		return 0, nil, nil
	}
	if count := collector.Count(); count > minEarlyVerifiedVotes && count == chain.GetQuorum()*7/8 {
		collector.Certify(count) // Only the later votes then delay the certificate.
	}
	if collector.Count() < chain.GetQuorum() || !chain.groups.isCovered(statement, collector.GetVoters()) {
		return collector.Count(), nil, nil
	}
	// Certify may discard invalid votes.
	if votes, isCertified := collector.Certify(chain.GetQuorum()); isCertified && chain.groups.isCovered(statement, votes.Signers) {
		certificate = &Certificate{statement, *votes}
		chain.admitCertificate(certificate)
	}
	return collector.Count(), certificate, nil
}

// FindNotarizeVotes returns the votes for the proposal of the current view, or nil if there are none.
func (t *Tally) FindNotarizeVotes() *voting.Collector {
	view := t.chain.GetView()
	if proposal := t.chain.proposals[view]; proposal != nil {
		return t.collectors[proposal.getStatement(protocol.RootNotarize)]
	}
	return nil
}
