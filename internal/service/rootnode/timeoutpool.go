package rootnode

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/protocol"
)

// maxExpiryTimeouts, in LeaderTimeouts after the final block, bounds the expiry of a vote, and so the size of a timeoutPool.
const maxExpiryTimeouts = 3

// timeoutPool aggregates the votes to end shard terms. A sender can fill only its own seat.
type timeoutPool struct {
	verifier *voteVerifier
	entries  []timeoutEntry
}

type timeoutEntry struct {
	timeout protocol.Timeout
	voters  rootchain.TimeoutVoters
	votes   *voting.Collector
	// quorumTime is when the votes, not yet verified, first reached the quorum.
	quorumTime *time.Duration
}

// isOpen compares the voters too, because one statement serves each nominee of a term.
func (e timeoutEntry) isOpen(state *rootchain.State) bool {
	voters, err := state.FindTimeoutVoters(e.timeout)
	return err == nil && slices.Equal(voters.Committee.Members, e.voters.Committee.Members)
}

// addVote ignores a statement that is not open in final: the sender resends.
func (p *timeoutPool) addVote(final *rootchain.State, from protocol.ValidatorID, vote *protocol.TimeoutCertificate) {
	index := slices.IndexFunc(p.entries, func(e timeoutEntry) bool { return e.timeout == vote.Timeout })
	if index < 0 {
		voters, err := final.FindTimeoutVoters(vote.Timeout)
		lifetime := final.Parameters.LeaderTimeout
		if err != nil || !voters.Committee.HasMember(from) || vote.Expiry > final.Timestamp.Add(maxExpiryTimeouts*lifetime) ||
			vote.Expiry != final.Parameters.GetTimeoutExpiry(vote.Expiry.Add(-lifetime)) {
			return
		}
		votes := p.verifier.NewCollector(p.verifier.bls, voters.Committee, final.Network.TimeoutMessage(vote.Timeout))
		index, p.entries = len(p.entries), append(p.entries, timeoutEntry{timeout: vote.Timeout, voters: voters, votes: votes})
	}
	p.entries[index].votes.Add(from, vote.Certificate.Signature)
}

func (p *timeoutPool) pruneEntries(final *rootchain.State) {
	p.entries = slices.DeleteFunc(p.entries, func(e timeoutEntry) bool { return !e.isOpen(final) })
}

// collectCertificates returns a verified aggregate for each statement that is open in parent and has a quorum.
func (p *timeoutPool) collectCertificates(parent *rootchain.State) (certificates []*protocol.TimeoutCertificate) {
	for _, e := range p.entries {
		if certificate := p.buildCertificate(parent, e); certificate != nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

// buildCertificate returns nil unless the statement is open in parent and has a quorum of valid votes.
func (p *timeoutPool) buildCertificate(parent *rootchain.State, e timeoutEntry) *protocol.TimeoutCertificate {
	// Faulty members alone reach only the quorum of a resignation.
	if !e.isOpen(parent) || !p.verifier.hasBudget() && e.votes.Count() < e.voters.GetQuorum(false) {
		return nil
	}
	if e.votes.Has(e.voters.Leader) {
		e.votes.Certify(1) // Discards a resignation whose signature is invalid.
	}
	if certificate, isCertified := e.votes.Certify(e.getQuorum()); isCertified {
		return &protocol.TimeoutCertificate{Timeout: e.timeout, Certificate: *certificate}
	}
	return nil
}

func (e timeoutEntry) getQuorum() int { return e.voters.GetQuorum(e.votes.Has(e.voters.Leader)) }

func (p *timeoutPool) recordQuorums(now time.Duration) {
	for index, e := range p.entries {
		if e.quorumTime == nil && e.votes.Count() >= e.getQuorum() {
			p.entries[index].quorumTime = new(now)
		}
	}
}

// findOverdue returns a certificate that isReportable in state and had a quorum at maxQuorumTime, or nil.
func (p *timeoutPool) findOverdue(state *rootchain.State, maxQuorumTime time.Duration) *protocol.TimeoutCertificate {
	for _, e := range p.entries {
		if e.quorumTime == nil || *e.quorumTime > maxQuorumTime {
			continue
		}
		if certificate := p.buildCertificate(state, e); certificate != nil && isReportable(state, certificate) {
			return certificate
		}
	}
	return nil
}
