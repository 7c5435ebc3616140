package shard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

const (
	// backupCount is the number of successors that receive the votes on a term's blocks too.
	backupCount = 4
	// maxOpenedTallies bounds the blocks for which one member's vote is the first.
	maxOpenedTallies = maxAttempts * protocol.MaxPipelineDepth
	// overdueRootBlocks is the number of root blocks without a certified header after which a backup submits it. One
	// block may be full after a root stall. Backups without open connections to the root leaders wait twice as long.
	overdueRootBlocks = 2
)

// listBackups returns the leaders of the terms after index that collect its votes.
func listBackups(record *rootchain.ShardRecord, index protocol.TermIndex) (ids []protocol.ValidatorID) {
	later := record.ListTermsAfter(index)
	for _, term := range later[:min(len(later), backupCount)] {
		ids = append(ids, term.Leader)
	}
	return ids
}

// backupCollector holds the votes on the blocks of earlier leaders, and verifies them only when it needs a certificate:
// to submit a header that the root lacks, or to take over. So a leader can neither hide nor delay a certificate.
type backupCollector struct {
	*pipeline
	tallies       map[protocol.BlockReference]*backupTally
	openedCounts  map[protocol.ValidatorID]int
	invalidVoters voting.InvalidVoters
	// overdueTerm is the latest term with an overdue header. Its later headers are submitted at once.
	overdueTerm protocol.TermIndex
}

type backupTally struct {
	block       protocol.BlockReference
	committee   *protocol.Committee
	votes       *voting.Collector
	opener      protocol.ValidatorID
	quorumTime  protocol.Timestamp // Of the unverified votes; 0 before.
	passedCount int                // Of the root blocks since quorumTime.
}

func newBackupCollector(p *pipeline) *backupCollector {
	return &backupCollector{pipeline: p, tallies: make(map[protocol.BlockReference]*backupTally), openedCounts: make(map[protocol.ValidatorID]int)}
}

func (b *backupCollector) addVote(from protocol.ValidatorID, vote *Vote) {
	t := b.tallies[vote.Block]
	if t == nil {
		term, isOpen := b.getRecord().FindTerm(vote.Block.Term)
		if !isOpen || !term.Committee.HasMember(from) || vote.Block.Height <= b.getRecord().Head.Height || b.openedCounts[from] >= maxOpenedTallies {
			return
		}
		votes := b.invalidVoters.NewCollector(b.Signer.BLS(), term.Committee, b.network.ShardVoteMessage(vote.Block))
		t = &backupTally{block: vote.Block, committee: term.Committee, votes: votes, opener: from}
		b.tallies[vote.Block] = t
		b.openedCounts[from]++
	}
	if !t.votes.Add(from, vote.Signature) || !t.hasQuorum() {
		return
	}
	t.quorumTime = cmp.Or(t.quorumTime, b.Loop.Now())
	if t.block.Term.GetIndex() == b.overdueTerm {
		b.certifyEntry(b.findEntry(t.block.Hash))
	}
}

func (t *backupTally) hasQuorum() bool {
	return t.votes.Count() >= protocol.ShardQuorum(t.committee.Size())
}

func (b *backupCollector) isConnected() bool {
	return slices.Contains(b.getRecord().ListPossibleLeaders(), b.self)
}

// listQuorums returns the tallies with a quorum of unverified votes, by height and then by term.
func (b *backupCollector) listQuorums() []*backupTally {
	tallies := slices.DeleteFunc(slices.Collect(maps.Values(b.tallies)), func(t *backupTally) bool { return !t.hasQuorum() })
	slices.SortFunc(tallies, func(x, y *backupTally) int {
		return cmp.Or(cmp.Compare(x.block.Height, y.block.Height), cmp.Compare(x.block.Term, y.block.Term), slices.Compare(x.block.Hash[:], y.block.Hash[:]))
	})
	return tallies
}

func (b *backupCollector) observeRoot() {
	record := b.getRecord()
	maps.DeleteFunc(b.tallies, func(block protocol.BlockReference, t *backupTally) bool {
		isObsolete := block.Height <= record.Head.Height || shardvote.IsAbandoned(record, block)
		if isObsolete {
			b.openedCounts[t.opener]--
		}
		return isObsolete
	})
	isPassedOver := b.isPassedOver()
	for _, t := range b.listQuorums() {
		if isPassedOver && b.root.Timestamp.Sub(t.quorumTime) >= b.getTickInterval() {
			t.passedCount++
		}
		if t.passedCount >= 2*overdueRootBlocks || t.passedCount >= overdueRootBlocks && b.isConnected() {
			b.overdueTerm = max(b.overdueTerm, t.block.Term.GetIndex())
		}
		if t.block.Term.GetIndex() == b.overdueTerm {
			b.requestIfMissing(t)
			b.certifyEntry(b.findEntry(t.block.Hash))
		}
	}
}

// isPassedOver reports whether the root has room for the shard's headers, and has much newer ones of most other shards.
// Otherwise the root is the cause, and copies would only slow it further.
func (b *backupCollector) isPassedOver() bool {
	shards, newerCount := b.root.ListOpenShards(), 0
	for _, other := range shards {
		if other.Head.Timestamp.Sub(b.getRecord().Head.Timestamp) >= 2*b.parameters.RootInterval {
			newerCount++
		}
	}
	return 2*newerCount >= len(shards)-1 && len(b.root.Recorded) < schedule.GetRootHeaderLimit(b.root)
}

// requestIfMissing asks a voter for a block that its leader has withheld from this validator.
func (b *backupCollector) requestIfMissing(t *backupTally) {
	if b.findEntry(t.block.Hash) == nil && b.hasRecentState() {
		voters := slices.DeleteFunc(slices.Clone(t.committee.Members), func(id protocol.ValidatorID) bool { return !t.votes.Has(id) })
		b.Loop.Send(&ProposalRequest{t.block}, voters[b.Loop.Random().IntN(len(voters))])
	}
}

// certifyEntry reports whether e, which may be nil, has a certificate. It submits a new one to the root.
func (b *backupCollector) certifyEntry(e *entry) bool {
	if e == nil {
		return false
	}
	if t := b.tallies[e.reference]; t != nil && e.certified == nil {
		if certificate, isCertified := t.votes.Certify(protocol.ShardQuorum(t.committee.Size())); isCertified {
			b.submitCertificate(e, certificate)
		}
	}
	return e.certified != nil
}

// findCertifiedState returns the state after the highest chain of certified blocks above the head, or nil without the
// head's state. isGrowing reports that a further block is likely to join that chain soon.
func (b *backupCollector) findCertifiedState() (state *ledger.State, isGrowing bool) {
	for state = b.findState(b.getRecord().HeadHash); state != nil; {
		var next *entry
		for _, e := range b.entries {
			if e.signed.Block.Header.Parent != state.HeaderHash() || b.isObsolete(e.reference) {
				continue
			}
			if !b.certifyEntry(e) {
				isGrowing = isGrowing || b.Loop.Elapsed()-e.arrivalTime < 2*b.getTickInterval()
			} else if next == nil || e.reference.Term > next.reference.Term {
				next = e
			}
		}
		if next == nil || next.state == nil {
			height := state.Header().Height
			return state, isGrowing || next != nil || slices.ContainsFunc(b.listQuorums(), func(t *backupTally) bool {
				return t.block.Height > height && b.findEntry(t.block.Hash) == nil
			})
		}
		state, isGrowing = next.state, false
	}
	return nil, false
}

// showOverdueHeaders sends the committee the certificates for which its members are about to time this leader out, so
// that root leaders that omit headers end no honest term.
func (b *backupCollector) showOverdueHeaders(term *rootchain.Term) {
	for _, e := range b.entries {
		dueTicks := progressTicks - responseTicks
		if b.root.Timestamp.Sub(b.getRecord().ProgressTime) < b.parameters.IdleBlockInterval { // Otherwise the pipeline may be filling.
			dueTicks += countExtraTicks(len(e.signed.Block.Body.Transfers))
		}
		if !e.isShown && e.reference.Height > b.getRecord().Head.Height && b.Loop.Elapsed()-e.arrivalTime >= b.convertTicks(dueTicks) && b.certifyEntry(e) {
			e.isShown = true
			b.Loop.Send(&OmittedHeader{Certified: *e.certified}, term.Committee.Members...)
		}
	}
}

// handleOmittedHeader lets the backups submit a certificate whose faulty signers have sent their votes only to the leader.
// Other members verify it only if it is to prevent their vote, because a slow root makes every shard send them.
func (r *replica) handleOmittedHeader(from protocol.ValidatorID, message *OmittedHeader) error {
	certified, record := &message.Certified, r.getRecord()
	if _, isOpen := record.FindTerm(certified.Header.Term); !isOpen || !slices.Contains(r.listLeaders(r.shard), from) {
		return nil
	}
	r.watchdog.progress.observeCertificate(certified)
	e := r.pipeline.findEntry(certified.Header.Hash())
	if e == nil || e.certified != nil || !slices.Contains(listBackups(record, e.term.GetIndex()), r.self) {
		return nil
	}
	if t := r.backup.tallies[e.reference]; t != nil && t.hasQuorum() || !r.backup.isPassedOver() {
		return nil
	}
	if err := r.verifyHeader(certified); err != nil {
		return fmt.Errorf("omitted header at height %d: %w", certified.Header.Height, err)
	}
	r.pipeline.submitCertificate(e, &certified.Certificate)
	return nil
}

func (e *environment) verifyHeader(certified *protocol.CertifiedHeader) error {
	return e.root.VerifySignatures(e.Signer.BLS(), &protocol.RootBody{Headers: []*protocol.CertifiedHeader{certified}})
}

func (r *replica) handleProposalRequest(from protocol.ValidatorID, request *ProposalRequest) error {
	e, record := r.pipeline.findEntry(request.Block.Hash), r.getRecord()
	isLeader := from == record.Term.Leader || slices.ContainsFunc(record.Successors, func(term rootchain.Term) bool { return term.Leader == from })
	if e != nil && isLeader && !r.proposalAnswers.IsExceeded(from, r.Loop.Elapsed()) {
		r.proposalAnswers.AddCost(from, r.getPullCost(), r.Loop.Elapsed())
		r.Loop.Send(e.signed, from)
	}
	return nil
}
