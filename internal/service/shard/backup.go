package shard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

const (
	// backupCount is the highest number of successors that receive the votes on a term's blocks too.
	backupCount = 4
	// maxOpenedTallies bounds the blocks for which one member's vote is the first.
	maxOpenedTallies = maxAttempts * protocol.MaxPipelineDepth
	// overdueRounds is the lag behind most other shards from which members send their votes to as many backups.
	overdueRounds = 2
	// expectedRounds is the number of root blocks after a header's view within which most shards get theirs recorded.
	expectedRounds = 5
)

// listBackups returns the leaders of the terms after index that collect its votes.
func listBackups(record *rootchain.ShardRecord, index protocol.TermIndex) (ids []protocol.ValidatorID) {
	later := record.ListTermsAfter(index)
	for _, term := range later[:min(len(later), backupCount)] {
		ids = append(ids, term.Leader)
	}
	return ids
}

// countRoundsBehind returns by how many rounds the final heads of most other shards are newer than header, or would be if
// their leaders withheld nothing. It is 0 while the root has no room for the shard's headers, because copies would only slow
// it further. For the same reason it counts the root's blocks, of which a slow root makes few, and not its time.
func (p *pipeline) countRoundsBehind(header *protocol.ShardHeader) int {
	var times []protocol.Timestamp
	for _, other := range p.root.ListOpenShards() {
		if other.Head.Shard != p.shard {
			times = append(times, other.Head.Timestamp)
		}
	}
	if len(p.root.Recorded) >= schedule.GetRootHeaderLimit(p.root) {
		return 0
	}
	if len(times) == 0 {
		return int(p.root.Timestamp.Sub(header.Timestamp)/p.parameters.RootInterval) - overdueRounds
	}
	slices.Sort(times)
	behindShards := int((times[len(times)/2].Sub(header.Timestamp) + p.getTickInterval()) / p.parameters.RootInterval)
	return max(behindShards, int(p.root.Height)-int(header.RootHeight)-expectedRounds)
}

// shareOverdueVotes runs after each root block. One further backup gets the votes in each round, until one submits the header.
func (p *pipeline) shareOverdueVotes() {
	for _, e := range p.entries {
		if header := &e.signed.Block.Header; header.Parent == p.getRecord().HeadHash {
			if count := p.countRoundsBehind(header); count >= overdueRounds {
				p.shareVotes(e.term.GetIndex(), min(count, backupCount))
			}
		}
	}
}

// shareVotes sends the first count backups of term this member's votes on non-final blocks, and those that it casts later in term.
func (p *pipeline) shareVotes(term protocol.TermIndex, count int) {
	v := p.voter
	if term < v.sharedTerm || term == v.sharedTerm && count <= v.sharedCount {
		return
	}
	v.sharedTerm, v.sharedCount = term, count
	for _, e := range p.entries {
		v.resendVote(e.reference, e.term.Leader)
	}
}

// backupCollector certifies the blocks of earlier leaders, whose members turn to it when a header is overdue or the term
// times out. So a leader can neither hide nor delay a certificate.
type backupCollector struct {
	*pipeline
	tallies       map[protocol.BlockReference]*backupTally
	openedCounts  map[protocol.ValidatorID]int
	invalidVoters voting.InvalidVoters
	takeoverTime  time.Duration // Of the latest one in the shard.
}

type backupTally struct {
	block     protocol.BlockReference
	committee *protocol.Committee
	votes     *voting.Collector
	opener    protocol.ValidatorID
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
	if t.votes.Add(from, vote.Signature) && t.hasQuorum() {
		b.certifyEntry(b.findEntry(t.block.Hash))
	}
}

func (t *backupTally) hasQuorum() bool {
	return t.votes.Count() >= protocol.ShardQuorum(t.committee.Size())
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
	b.submitQuorums()
}

// submitQuorums asks a voter for each block with a quorum that its leader has withheld from this validator, and certifies the others.
func (b *backupCollector) submitQuorums() {
	for _, t := range b.listQuorums() {
		if e := b.findEntry(t.block.Hash); e != nil {
			b.certifyEntry(e)
		} else if b.hasRecentState() {
			voters := slices.DeleteFunc(slices.Clone(t.committee.Members), func(id protocol.ValidatorID) bool { return !t.votes.Has(id) })
			b.Loop.Send(&ProposalRequest{t.block}, voters[b.Loop.Random().IntN(len(voters))])
		}
	}
}

// isSuperseded reports whether the term of e has timed out, and no later block is known to extend e. Its header could only displace
// the successor's blocks, so none but that successor submits it.
func (p *pipeline) isSuperseded(e *entry) bool {
	if e.term.GetIndex() > p.takeovers[p.shard].Term {
		return false
	}
	for _, other := range p.entries {
		if other.signed.Block.Header.Parent == e.reference.Hash && !p.isSuperseded(other) {
			return false
		}
	}
	return true
}

// certifyEntry reports whether e, which may be nil, has a certificate. It submits a new one to the root, unless e is superseded.
func (b *backupCollector) certifyEntry(e *entry) bool {
	return e != nil && !b.isSuperseded(e) && b.certifyBase(e)
}

// certifyBase is certifyEntry for a block that this validator is about to extend.
func (b *backupCollector) certifyBase(e *entry) bool {
	if t := b.tallies[e.reference]; t != nil && e.certified == nil {
		if certificate, isCertified := t.votes.Certify(protocol.ShardQuorum(t.committee.Size())); isCertified {
			b.submitCertificate(e, certificate)
		}
	}
	return e.certified != nil
}

// findCertifiedState returns the state after the highest chain of certified blocks above the head, or nil without the
// head's state. waitTicks, from the takeover, is the time in which a further block may join that chain.
func (b *backupCollector) findCertifiedState() (state *ledger.State, waitTicks int) {
	for state = b.findState(b.getRecord().HeadHash); state != nil; {
		var next *entry
		for _, e := range b.entries {
			isChild := e.signed.Block.Header.Parent == state.HeaderHash() && !b.isObsolete(e.reference)
			if isChild && b.certifyBase(e) && (next == nil || e.reference.Term > next.reference.Term) {
				next = e
			}
		}
		if next == nil {
			return state, b.countWaitTicks(state.Header().Height + 1)
		}
		if next.state == nil {
			return state, responseTicks
		}
		state = next.state
	}
	return nil, 0
}

// countWaitTicks returns the time for fetching a certified block at height, or for the votes of the members that have not
// timed out, who send them only when they get the Takeover. A block that is still in transit has only its leader's vote.
func (b *backupCollector) countWaitTicks(height protocol.Height) (count int) {
	for block, t := range b.tallies {
		switch {
		case block.Height != height:
		case t.hasQuorum():
			return responseTicks
		default:
			count = responseTicks / 2
		}
	}
	return count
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
	if e == nil || e.certified != nil || r.pipeline.isSuperseded(e) || !slices.Contains(listBackups(record, e.term.GetIndex()), r.self) {
		return nil
	}
	if t := r.backup.tallies[e.reference]; t != nil && t.hasQuorum() || r.pipeline.countRoundsBehind(record.Head) < overdueRounds {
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
