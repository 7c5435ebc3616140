package shard

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/protocol"
)

// voteLifetimeTicks is the time for which a collector counts a TimeoutVote, so that unrelated suspicions do not add up (L4).
const voteLifetimeTicks = 3 * responseTicks

// getActiveTerm returns the first term of shard that neither the root nor a known Takeover has ended.
func (e *environment) getActiveTerm(shard protocol.ShardID) *rootchain.Term {
	return e.root.Shards[shard].GetActiveTerm(e.takeovers[shard].Term)
}

// getRecipientTerm returns the term whose leader puts new work for shard in a block.
func (e *environment) getRecipientTerm(shard protocol.ShardID) *rootchain.Term {
	return e.root.Shards[shard].GetRecipientTerm(e.takeovers[shard].Term)
}

// listLeaders returns the leaders that may be proposing in shard.
func (e *environment) listLeaders(shard protocol.ShardID) []protocol.ValidatorID {
	return slices.Compact([]protocol.ValidatorID{e.getActiveTerm(shard).Leader, e.getRecipientTerm(shard).Leader})
}

// findEndableTerm returns nil unless a Takeover with timeout would start a later term than the active one.
func (e *environment) findEndableTerm(timeout protocol.Timeout) (*rootchain.Term, error) {
	record := e.root.Shards[timeout.Shard]
	if len(record.ListTermsAfter(timeout.Term)) == 0 {
		return nil, errEarly
	}
	if timeout.Term < e.getActiveTerm(timeout.Shard).GetIndex() {
		return nil, nil
	}
	term, _ := record.FindTermByIndex(timeout.Term)
	return term, nil
}

// handleTakeover also takes the certificates of other shards, whose new leaders exchange credits with this validator.
func (m *Manager) handleTakeover(_ protocol.ValidatorID, takeover *Takeover) error {
	env := m.env
	if err := env.checkShard(takeover.Shard); err != nil {
		return err
	}
	if env.root == nil {
		return errEarly
	}
	term, err := env.findEndableTerm(takeover.Timeout)
	if term == nil {
		return err
	}
	quorum := protocol.TimeoutQuorum(term.Committee.Size())
	if err := term.Committee.VerifyCertificate(env.Signer.BLS(), env.network.TimeoutMessage(takeover.Timeout), &takeover.Certificate, quorum); err != nil {
		return fmt.Errorf("takeover after term %d of shard %d: %w", takeover.Term, takeover.Shard, err)
	}
	m.applyTakeover(takeover)
	return nil
}

// applyTakeover takes a valid certificate for a result of findEndableTerm.
func (m *Manager) applyTakeover(takeover *Takeover) {
	env := m.env
	env.takeovers[takeover.Shard] = *takeover
	m.voters[takeover.Shard].EndTerm(takeover.Term)
	if next := env.getActiveTerm(takeover.Shard); next.Leader == env.self {
		env.Loop.Logger().Info("taking over", "shard", takeover.Shard, "term", next.GetIndex())
		env.Loop.Send(takeover, listOtherLeaders(env.root, takeover.Shard)...)
	}
	for _, r := range m.replicas {
		if r != nil {
			r.observeTakeover(takeover.Timeout)
		}
	}
	env.retryDeferred()
}

// timeoutCollector turns one shard's timeout votes into a Takeover. Every published successor collects them.
type timeoutCollector struct {
	*environment
	onCertified  func(*Takeover)
	tallies      map[protocol.TermIndex]*timeoutTally
	nextSendTime time.Duration
}

type timeoutTally struct {
	votes        *voting.Collector
	arrivalTimes map[protocol.ValidatorID]time.Duration // Of each member's latest vote.
}

func (c *timeoutCollector) handleVote(from protocol.ValidatorID, vote *TimeoutVote) error {
	term, err := c.findEndableTerm(vote.Timeout)
	if term == nil {
		c.repeatTakeover(from, vote.Timeout)
		return err
	}
	if !term.Committee.HasMember(from) {
		return nil
	}
	maps.DeleteFunc(c.tallies, func(index protocol.TermIndex, _ *timeoutTally) bool {
		return index < c.getActiveTerm(vote.Shard).GetIndex()
	})
	t := c.tallies[vote.Term]
	if t == nil {
		t = &timeoutTally{voting.NewCollector(c.Signer.BLS(), term.Committee, c.network.TimeoutMessage(vote.Timeout)), make(map[protocol.ValidatorID]time.Duration)}
		c.tallies[vote.Term] = t
	}
	t.votes.Add(from, vote.Signature)
	t.arrivalTimes[from] = c.Loop.Elapsed()
	quorum := protocol.TimeoutQuorum(term.Committee.Size())
	if c.countRecentVotes(t) < quorum {
		return nil
	}
	if certificate, isCertified := t.votes.Certify(quorum); isCertified && c.countRecentVotes(t) >= quorum { // Certify discards invalid votes.
		takeover := &Takeover{vote.Timeout, *certificate}
		c.sendTakeover(takeover)
		c.onCertified(takeover)
	}
	return nil
}

func (c *timeoutCollector) countRecentVotes(t *timeoutTally) (count int) {
	for id, arrivalTime := range t.arrivalTimes {
		if c.Loop.Elapsed()-arrivalTime < voteLifetimeTicks*c.getTickInterval() && t.votes.Has(id) {
			count++
		}
	}
	return count
}

// repeatTakeover answers a member's vote for a term that has ended, until the root shows that. A faulty collector
// could otherwise leave two halves of the committee in different terms.
func (c *timeoutCollector) repeatTakeover(from protocol.ValidatorID, timeout protocol.Timeout) {
	term, isPublished := c.root.Shards[timeout.Shard].FindTermByIndex(timeout.Term)
	if known := &c.takeovers[timeout.Shard]; isPublished && term.Committee.HasMember(from) && timeout.Term <= known.Term && c.Loop.Elapsed() >= c.nextSendTime {
		c.sendTakeover(known)
	}
}

func (c *timeoutCollector) sendTakeover(takeover *Takeover) {
	c.nextSendTime = c.Loop.Elapsed() + responseTicks*c.getTickInterval()
	members := slices.Concat(c.root.Shards[takeover.Shard].Term.Committee.Members, c.root.Assignment.Shards[takeover.Shard].Members)
	slices.Sort(members)
	c.Loop.Send(takeover, slices.Compact(members)...)
}
