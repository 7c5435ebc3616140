package rootengine

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// poller collects one poll at a time for the validators that have started (S6). One poll serves any number of
// them, so a restart of all validators costs a linear number of messages and connections.
type poller struct {
	*epochState
	pacemaker *pacemaker
	// nonces holds the latest nonce of each validator that waits for a result.
	nonces map[protocol.ValidatorID]protocol.Hash
	// open is the poll that lacks a result, and blocked the latest one with only a blocked result. Both may be nil.
	open, blocked                  *poll
	queryTime, startTime, sendTime time.Duration
}

type poll struct {
	subject    simplex.PollSubject
	requesters []protocol.ValidatorID // In the order of the leaves of tree.
	nonces     map[protocol.ValidatorID]protocol.Hash
	tree       *merkle.Tree
	// votes is indexed by PollVote.IsBlocked.
	votes map[bool]*voting.Collector
}

func (p *poller) handleQuery(from protocol.ValidatorID, query *simplex.Query) {
	p.nonces[from], p.queryTime = query.Nonce, p.loop.Elapsed()
	if p.open != nil && p.chain.Committee.HasMember(from) {
		p.sendPoll(from) // The member may have started after the poll.
	} else {
		p.sendHighestCertificates(from) // They name the current collectors.
	}
	p.updatePoll()
}

// updatePoll starts a poll, or repeats the open one. A poll stays open until the views pass it, however slow
// the network is. While they advance, queries cost each member at most one signature per RootTimeout and collector.
// One more poll may follow a pause at once, for the queries that have just missed the first.
func (p *poller) updatePoll() {
	now, interval, burst := p.loop.Elapsed(), p.parameters.RootTimeout, p.parameters.RootTimeout
	if p.pacemaker.isBlocked() {
		interval, burst = p.parameters.RootInterval, 0
	}
	if p.open != nil && p.chain.CertifiedView > p.open.subject.View {
		p.open = nil
	}
	switch {
	case now-p.queryTime > p.parameters.RootTimeout: // A validator that still waits repeats its query.
		clear(p.nonces)
	case p.application.GetPermission() != simplex.SignAll:
		// After a restart of all, no member signs before this one does. A poll that opened now would lack the later nonces.
	case len(p.nonces) > 0 && p.open == nil && now-p.startTime >= interval:
		p.open, p.startTime, p.sendTime = p.newPoll(), max(p.startTime+interval, now-burst), now
		p.sendPoll(p.chain.Committee.Members...)
	case p.open != nil && now-p.sendTime >= p.getRetryInterval():
		p.sendTime = now
		p.sendPoll(p.chain.Committee.Members...)
	}
}

func (p *poller) newPoll() *poll {
	open := &poll{requesters: slices.Sorted(maps.Keys(p.nonces)), nonces: maps.Clone(p.nonces), votes: map[bool]*voting.Collector{}}
	var nonces []protocol.Hash
	for _, requester := range open.requesters {
		nonces = append(nonces, p.nonces[requester])
	}
	open.tree = merkle.NewTree(nonces)
	open.subject = simplex.PollSubject{Epoch: p.chain.Epoch, View: p.chain.CertifiedView + simplex.PollViews, NonceRoot: open.tree.Root()}
	for _, isBlocked := range []bool{false, true} {
		open.votes[isBlocked] = p.core.InvalidVoters.NewCollector(p.core.Signer.BLS(), p.chain.Committee, open.subject.GetMessage(p.core.Network, isBlocked))
	}
	return open
}

// sendPoll omits the members that have sent both votes.
func (p *poller) sendPoll(members ...protocol.ValidatorID) {
	hasVoted := func(id protocol.ValidatorID) bool { return p.open.votes[false].Has(id) && p.open.votes[true].Has(id) }
	p.loop.Send(&simplex.Poll{Subject: p.open.subject, Certificates: p.chain.GetHighest()}, slices.DeleteFunc(slices.Clone(members), hasVoted)...)
}

// handleVote sends the result that vote completes. A blocked collector keeps the poll open until a quorum is
// blocked too, so that fast faulty members cannot prevent that result.
func (p *poller) handleVote(from protocol.ValidatorID, vote *simplex.PollVote) {
	voted, quorum := p.open, p.chain.GetQuorum()
	if p.blocked != nil && vote.Subject == p.blocked.subject && (voted == nil || voted.subject != vote.Subject) {
		voted = p.blocked
	}
	if voted == nil || vote.Subject != voted.subject {
		return
	}
	collector := voted.votes[vote.IsBlocked]
	if collector.Count() >= quorum || !collector.Add(from, vote.Signature) {
		return
	}
	votes, isCertified := collector.Certify(quorum)
	if !isCertified {
		return
	}
	p.sendResult(voted, vote.IsBlocked, votes)
	switch {
	case voted == p.blocked:
		p.blocked = nil
	case vote.IsBlocked:
		p.open, p.blocked = nil, voted
	case !p.pacemaker.isBlocked():
		p.open = nil
	}
	p.updatePoll()
}

// sendResult sends a blocked result only to members. The other requesters keep their nonces for the next poll.
func (p *poller) sendResult(voted *poll, isBlocked bool, votes *protocol.Certificate) {
	for index, requester := range voted.requesters {
		if isBlocked && !p.chain.Committee.HasMember(requester) {
			continue
		}
		p.loop.Send(&simplex.PollResult{Subject: voted.subject, IsBlocked: isBlocked, Votes: *votes, Path: voted.tree.Prove(index)}, requester)
		if p.nonces[requester] == voted.nonces[requester] {
			delete(p.nonces, requester)
		}
	}
}
