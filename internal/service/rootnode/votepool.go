package rootnode

import (
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// shardsPerTurn is the number of shards whose readiness and omitted votes share a block.
const shardsPerTurn = 10

type subjectKind uint8

const (
	subjectSample subjectKind = iota
	subjectReady
)

// subject identifies what a vote is about. Readiness uses only Shard and Epoch.
type subject struct {
	kind subjectKind
	protocol.BlockReference
}

func newReadySubject(shard protocol.ShardID, epoch protocol.Epoch) subject {
	return subject{subjectReady, protocol.BlockReference{Shard: shard, Epoch: epoch}}
}

func (s subject) getMessage(network protocol.NetworkID) []byte {
	if s.kind == subjectSample {
		return network.ShardVoteMessage(s.BlockReference)
	}
	return network.ReadyMessage(s.Epoch, s.Shard)
}

// openSubject is a subject on which a root state accepts votes.
type openSubject struct {
	subject
	committee *protocol.Committee
}

func listOpenSubjects(state *rootchain.State, shard protocol.ShardID) []openSubject {
	if int(shard) >= len(state.ListOpenShards()) {
		return nil
	}
	record := state.Shards[shard]
	var subjects []openSubject
	for _, sample := range record.Samples {
		subjects = append(subjects, openSubject{subject: subject{subjectSample, sample.Block}, committee: sample.Committee})
	}
	if next := state.NextAssignment; next != nil {
		subjects = append(subjects, openSubject{subject: newReadySubject(shard, next.Epoch), committee: next.Shards[shard]})
	}
	return subjects
}

// voteVerifier lets the pools search one committee for invalid votes between two final blocks. The faulty members
// of all committees together would cost a leader its view.
type voteVerifier struct {
	voting.InvalidVoters
	bls        crypto.BLS
	finalCount int // Of InvalidVoters, at the latest final block.
}

func (v *voteVerifier) hasBudget() bool { return v.Count() == v.finalCount }

// votePool aggregates the votes that validators submit singly. It holds at most one vote per seat for
// each open subject of the final state, and a sender can fill only its own seat.
type votePool struct {
	verifier   *voteVerifier
	collectors map[subject]*voting.Collector
}

func newVotePool(verifier *voteVerifier) *votePool {
	return &votePool{verifier: verifier, collectors: make(map[subject]*voting.Collector)}
}

// addVote ignores a subject that final does not know yet: the sender resends.
func (p *votePool) addVote(final *rootchain.State, from protocol.ValidatorID, target subject, signature crypto.BLSSignature) {
	for _, open := range listOpenSubjects(final, target.Shard) {
		if open.subject != target {
			continue
		}
		if p.collectors[target] == nil {
			p.collectors[target] = p.verifier.NewCollector(p.verifier.bls, open.committee, target.getMessage(final.Network))
		}
		p.collectors[target].Add(from, signature)
	}
}

// visitCollectors visits the collectors of the open subjects, in the order of state.
func (p *votePool) visitCollectors(state *rootchain.State, visit func(openSubject, *voting.Collector)) {
	if len(p.collectors) == 0 {
		return
	}
	for shard := range state.Shards {
		for _, open := range listOpenSubjects(state, protocol.ShardID(shard)) {
			if collector := p.collectors[open.subject]; collector != nil {
				visit(open, collector)
			}
		}
	}
}

func (p *votePool) pruneSubjects(final *rootchain.State) {
	kept := make(map[subject]*voting.Collector)
	p.visitCollectors(final, func(open openSubject, collector *voting.Collector) { kept[open.subject] = collector })
	p.collectors = kept
}

// appendCertificates adds one verified aggregate to body for each subject that has a vote.
func (p *votePool) appendCertificates(parent *rootchain.State, body *protocol.RootBody) {
	// Shards take turns, so that no block has a burst of checks.
	turnCount := protocol.RootHeight(min((parent.CountActiveShards()+shardsPerTurn-1)/shardsPerTurn, int(parent.Parameters.RootTimeout/parent.Parameters.RootInterval)))
	p.visitCollectors(parent, func(open openSubject, collector *voting.Collector) {
		if (parent.Height+protocol.RootHeight(open.Shard))%turnCount != 0 || !p.verifier.hasBudget() {
			return
		}
		certificate, isCertified := collector.Certify(1)
		switch {
		case !isCertified:
		case open.kind == subjectSample:
			body.Reports = append(body.Reports, &protocol.VoteReport{Block: open.BlockReference, Votes: *certificate})
		default:
			body.Ready = append(body.Ready, &protocol.ReadyCertificate{Epoch: open.Epoch, Shard: open.Shard, Certificate: *certificate})
		}
	})
}
