package rootnode

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// maxNewBlockedSenders bounds the failed checks between two final blocks, after which only shard leaders' items are
// verified. It exceeds the expected faulty members of one committee.
const maxNewBlockedSenders = 24

// pool holds the items for this validator's next proposals. Each sender has its own bounded inbox, so
// none can displace another's items. Signatures are checked only when the validator is about to
// propose: the other upcoming leaders just store an item until it is final.
type pool struct {
	bls        crypto.BLS
	final      *rootchain.State
	headers    *headerCache
	votes      *votePool
	operations *operationPool
	inboxes    map[protocol.ValidatorID]*inbox
	// blocked holds the senders of an invalid signature in this epoch. Each costs one pairing check.
	blocked           map[protocol.ValidatorID]bool
	finalBlockedCount int // The length of blocked at the latest final block.
}

// inbox holds one sender's headers, and the aggregate reports of the terms that it led.
type inbox struct {
	items           protocol.RootBody
	verifiedReports []*protocol.VoteReport
	arrivals        map[*protocol.CertifiedHeader]headerArrival
}

func newPool(bls crypto.BLS, signer *voting.Signer, final *rootchain.State, headers *headerCache) *pool {
	verifier := &voteVerifier{bls: bls}
	return &pool{
		bls: bls, final: final, headers: headers, votes: newVotePool(verifier), operations: newOperationPool(bls, signer),
		inboxes: make(map[protocol.ValidatorID]*inbox), blocked: make(map[protocol.ValidatorID]bool),
	}
}

func (p *pool) addItems(from protocol.ValidatorID, items *protocol.RootBody) {
	if p.blocked[from] {
		return
	}
	items = p.final.Filter(items)
	// buildBlock checks only the certificates that a block has, so it would propose a last header that lacks one.
	items.Headers = slices.DeleteFunc(items.Headers, func(header *protocol.CertifiedHeader) bool {
		return !header.HasCertificate() || !p.canHoldHeader(from, header)
	})
	for _, ready := range items.Ready {
		p.votes.addVote(p.final, from, newReadySubject(ready.Shard, ready.Epoch), ready.Certificate.Signature)
	}
	for _, operation := range items.Operations {
		if p.operations.addOperation(from, operation) && !p.final.IsReportable(operation) {
			p.blocked[from] = true
			p.operations.removeOperations(func(held *protocol.Operation) bool { return held.Sender == from })
			return
		}
	}
	var aggregates []*protocol.VoteReport
	for _, report := range items.Reports {
		if len(report.Delays) == 0 && report.Votes.Signers.Count() == 1 {
			p.votes.addVote(p.final, from, subject{subjectSample, report.Block}, report.Votes.Signature)
		} else if _, leader, err := p.final.FindVoters(report.Block); err == nil && leader == from {
			aggregates = append(aggregates, report)
		}
	}
	if len(items.Headers) == 0 && len(aggregates) == 0 {
		return
	}
	if p.inboxes[from] == nil {
		p.inboxes[from] = new(inbox)
	}
	held := &p.inboxes[from].items
	held.Headers = mergeItems(held.Headers, items.Headers, getHeaderSignature)
	held.Reports = mergeItems(held.Reports, aggregates, func(r *protocol.VoteReport) protocol.Hash { return r.Block.Hash })
}

// canHoldHeader bounds the memory of unverified headers. sender must have a seat (other identities cost nothing),
// no list may exceed the shard count, and the term must be published, so that its end prunes the header.
// An honest sender repeats a header that a lagging pool has dropped. certified must have passed Filter.
func (p *pool) canHoldHeader(sender protocol.ValidatorID, certified *protocol.CertifiedHeader) bool {
	header, record := &certified.Header, p.final.Shards[certified.Header.Shard]
	isMember := func(committee *protocol.Committee) bool { return committee.HasMember(sender) }
	hasSeat := func(assignment *rootchain.Assignment) bool {
		return assignment != nil && (isMember(assignment.Root) || slices.ContainsFunc(assignment.Shards, isMember))
	}
	return !record.IsUnpublished(header.Term.GetIndex()) && max(len(header.Sent), len(header.Cursors), len(certified.Claims.Listed)) <= len(p.final.Shards) &&
		(isMember(record.Term.Committee) || hasSeat(p.final.Assignment) || hasSeat(p.final.NextAssignment))
}

func getHeaderSignature(h *protocol.CertifiedHeader) crypto.BLSSignature {
	return h.Certificate.Signature
}

// mergeItems appends the items whose keys list lacks, up to a length of maxSenderItems.
func mergeItems[T any, K comparable](list, items []T, getKey func(T) K) []T {
	if len(items) == 0 {
		return list
	}
	var merged []T
	isListed := make(map[K]bool)
	for _, item := range slices.Concat(list, items) {
		if key := getKey(item); !isListed[key] && len(merged) < maxSenderItems {
			isListed[key], merged = true, append(merged, item)
		}
	}
	return merged
}

func (p *pool) observeFinal(final *rootchain.State) {
	if final.Epoch != p.final.Epoch {
		clear(p.blocked)
	}
	p.final, p.finalBlockedCount, p.votes.verifier.finalCount = final, len(p.blocked), p.votes.verifier.Count()
	p.votes.pruneSubjects(final)
	p.operations.pruneOperations(final)
	maps.DeleteFunc(p.inboxes, func(_ protocol.ValidatorID, held *inbox) bool {
		held.items = *final.Filter(&held.items)
		return len(held.items.Headers) == 0 && len(held.items.Reports) == 0
	})
}

// collectCandidates returns the items that parent does not include. All are verified but the headers that their own leaders
// have sent. A block needs only the last certificate of each shard, so a backlog does not slow the leader that must record it.
func (p *pool) collectCandidates(parent *rootchain.State, includesConflicts bool) *protocol.RootBody {
	candidates := p.selectItems(parent, p.listOwnHeaders(getAllHeaders))
	p.votes.appendCertificates(parent, candidates)
	candidates.Operations = p.operations.collectOperations(parent, p.blocked, includesConflicts)
	return candidates
}

// listSenders starts with the members of the shard that has waited longest for a header, so that other committees
// cannot use up its checks.
func (p *pool) listSenders() []protocol.ValidatorID {
	progressTimes := make(map[protocol.ValidatorID]protocol.Timestamp, len(p.inboxes))
	for sender := range p.inboxes {
		progressTimes[sender] = p.final.Timestamp
		for _, record := range p.final.Shards {
			if record.ProgressTime < progressTimes[sender] && record.Term.Committee.HasMember(sender) {
				progressTimes[sender] = record.ProgressTime
			}
		}
	}
	return slices.SortedFunc(maps.Keys(p.inboxes), func(a, b protocol.ValidatorID) int {
		return cmp.Or(cmp.Compare(progressTimes[a], progressTimes[b]), cmp.Compare(a, b))
	})
}

func getAllHeaders(held *inbox) []*protocol.CertifiedHeader { return held.items.Headers }

// listOwnHeaders returns those results of selectHeaders that are unverified, and whose senders led their terms. Only those
// share a batch, so that no other validator can make it fail. Each displaces its copies, so it must pass the checks by which
// Build could omit it and not them.
func (p *pool) listOwnHeaders(selectHeaders func(*inbox) []*protocol.CertifiedHeader) (headers []*protocol.CertifiedHeader) {
	for _, sender := range slices.Sorted(maps.Keys(p.inboxes)) {
		for _, certified := range selectHeaders(p.inboxes[sender]) {
			block := p.headers.getReference(certified)
			committee, leader, err := p.final.FindVoters(block)
			if err == nil && leader == sender && p.headers.verified[block] == nil && certified.HasListedClaims() &&
				committee.CheckSigners(certified.Certificate.Signers, protocol.ShardQuorum(committee.Size())) == nil {
				headers = append(headers, certified)
			}
		}
	}
	return headers
}

// verifyOwnHeaders caches the headers if all are valid. Otherwise verifyInbox finds the sender.
func (p *pool) verifyOwnHeaders(selectHeaders func(*inbox) []*protocol.CertifiedHeader) {
	_ = p.headers.verifyAndStore(p.final, &protocol.RootBody{Headers: p.listOwnHeaders(selectHeaders)})
}

// verifyLastHeaders verifies each sender's newest header if no later one is expected before proposalTime. The block then
// needs its certificate, and all shards wait while BuildBlock verifies.
func (p *pool) verifyLastHeaders(proposalTime time.Duration) {
	p.verifyOwnHeaders(func(held *inbox) []*protocol.CertifiedHeader {
		last := len(held.items.Headers) - 1
		if last < 0 || held.arrivals[held.items.Headers[last]].time+p.final.Parameters.BlockInterval < proposalTime {
			return nil
		}
		return held.items.Headers[last:]
	})
}

// prepareProposal verifies the items that collectCandidates would. Most headers need no check once their children have arrived.
func (p *pool) prepareProposal() { p.selectItems(p.final, p.listOwnHeaders(getAllHeaders)) }

// verifyInboxes returns the valid headers and reports that parent does not include.
func (p *pool) verifyInboxes(parent *rootchain.State) *protocol.RootBody {
	p.verifyOwnHeaders(getAllHeaders)
	return p.selectItems(parent, nil)
}

// selectItems is verifyInboxes, but returns each of unchecked in place of all its copies.
func (p *pool) selectItems(parent *rootchain.State, unchecked []*protocol.CertifiedHeader) *protocol.RootBody {
	selected, uncheckedByBlock := new(protocol.RootBody), make(map[protocol.BlockReference]*protocol.CertifiedHeader, len(unchecked))
	for _, certified := range unchecked {
		uncheckedByBlock[p.headers.getReference(certified)] = certified
	}
	for _, sender := range p.listSenders() {
		headers, reports := p.verifyInbox(parent, sender, uncheckedByBlock)
		selected.Headers, selected.Reports = append(selected.Headers, headers...), append(selected.Reports, reports...)
	}
	return selected
}

// verifyInbox returns the items of sender that parent does not include, and that are valid or in unchecked. It keeps the
// items of a term that is not yet final here, and blocks the sender at any other error.
func (p *pool) verifyInbox(
	parent *rootchain.State, sender protocol.ValidatorID, unchecked map[protocol.BlockReference]*protocol.CertifiedHeader,
) ([]*protocol.CertifiedHeader, []*protocol.VoteReport) {
	held := p.inboxes[sender]
	isLedBySender := func(record *rootchain.ShardRecord) bool {
		return slices.Contains(record.ListPossibleLeaders(), sender)
	}
	if held == nil || len(p.blocked) >= p.finalBlockedCount+maxNewBlockedSenders && !slices.ContainsFunc(p.final.Shards, isLedBySender) {
		return nil, nil
	}
	items := parent.Filter(&held.items)
	headers, isValid := selectVerified(items.Headers, func(header *protocol.CertifiedHeader) (*protocol.CertifiedHeader, error) {
		if own := unchecked[p.headers.getReference(header)]; own != nil {
			return own, nil
		}
		return p.headers.verifyHeader(p.final, header)
	})
	if isValid {
		held.verifiedReports, isValid = selectVerified(items.Reports, func(report *protocol.VoteReport) (*protocol.VoteReport, error) {
			if slices.Contains(held.verifiedReports, report) {
				return report, nil
			}
			return report, p.final.VerifySignatures(p.bls, &protocol.RootBody{Reports: []*protocol.VoteReport{report}})
		})
	}
	if !isValid {
		p.blocked[sender] = true
		delete(p.inboxes, sender)
		return nil, nil
	}
	return headers, held.verifiedReports
}

// selectVerified stops at the first invalid item.
func selectVerified[T any](items []T, verify func(T) (T, error)) (verified []T, isValid bool) {
	for _, item := range items {
		if item, err := verify(item); err == nil {
			verified = append(verified, item)
		} else if !errors.Is(err, rootchain.ErrUnknownCommittee) {
			return nil, false
		}
	}
	return verified, true
}

// buildBlock returns the block that build makes of candidates, which come from collectCandidates. It has only valid certificates.
func (p *pool) buildBlock(
	parent *rootchain.State, candidates *protocol.RootBody, build func(*protocol.RootBody) (*protocol.RootBlock, *rootchain.State),
) (*protocol.RootBlock, *rootchain.State) {
	candidates.Headers = limitHeaders(parent, candidates.Headers)
	block, state := build(candidates)
	batch := p.headers.removeVerified(state.SelectSignedItems(block.Body).Headers)
	if p.headers.verifyAndStore(parent, &protocol.RootBody{Headers: batch}) == nil {
		return block, state
	}
	candidates.Headers = limitHeaders(parent, p.verifyInboxes(parent).Headers)
	return build(candidates)
}
