package rootchain

import (
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// ErrUnknownCommittee reports an item whose term or epoch this state does not hold. The item is stale
// or early, so the error is no evidence against its sender.
var ErrUnknownCommittee = errors.New("unknown committee")

// VerifySignatures checks every signature in body, for a block that extends s. Only headers need a
// quorum here, so that a pool can verify single votes; Apply counts the signers of the other items.
func (s *State) VerifySignatures(bls crypto.BLS, body *protocol.RootBody) error {
	return verifier{s, bls}.verifyBody(body, crypto.BatchVerifications)
}

// VerifySigners checks that the signers of every item in body have signed it. That suffices for a vote and costs less than
// VerifySignatures, but no item may count as verified for another block.
func (s *State) VerifySigners(bls crypto.BLS, body *protocol.RootBody) error {
	return verifier{s, bls}.verifyBody(body, crypto.SumVerifications)
}

type verifier struct {
	state *State
	bls   crypto.BLS
}

func (v verifier) verifyBody(body *protocol.RootBody, combineChecks func(crypto.BLS, func(crypto.BLS) error) error) error {
	if err := combineChecks(v.bls, func(bls crypto.BLS) error { return verifier{v.state, bls}.verifyItems(body) }); err != nil {
		return err
	}
	return v.verifySeed(body.Seed)
}

func (v verifier) verifyItems(body *protocol.RootBody) error {
	s := v.state
	if err := checkItems(s, "header", body.Headers, v.verifyHeader); err != nil {
		return err
	}
	if err := checkItems(s, "report", body.Reports, v.verifyReport); err != nil {
		return err
	}
	if err := checkItems(s, "operation", body.Operations, v.verifyOperation); err != nil {
		return err
	}
	return checkItems(s, "ready certificate", body.Ready, v.verifyReady)
}

func findTerm(s *State, shard protocol.ShardID, number protocol.TermNumber) (*Term, error) {
	record, err := findRecord(s, shard)
	if err != nil {
		return nil, err
	}
	term, isKnown := record.FindTerm(number)
	if !isKnown {
		return nil, fmt.Errorf("%w: term %d, while shard %d is in term %d", ErrUnknownCommittee, number, shard, record.Term.Number)
	}
	return term, nil
}

func (v verifier) verifyHeader(certified *protocol.CertifiedHeader) error {
	term, err := findTerm(v.state, certified.Header.Shard, certified.Header.Term)
	if err != nil {
		return err
	}
	message := v.state.Network.ShardVoteMessage(certified.Header.Reference())
	return term.Committee.VerifyCertificate(v.bls, message, &certified.Certificate, protocol.ShardQuorum(term.Committee.Size()))
}

// FindVoters returns the committee and the leader of block. It uses the block's sample, which can
// outlive its term, or else the term, since a report can arrive before its block is final.
func (s *State) FindVoters(block protocol.BlockReference) (committee *protocol.Committee, leader protocol.ValidatorID, err error) {
	record, err := findRecord(s, block.Shard)
	if err != nil {
		return nil, 0, err
	}
	if index, isOpen := record.FindSample(block); isOpen {
		return record.Samples[index].Committee, record.Samples[index].Leader, nil
	}
	term, err := findTerm(s, block.Shard, block.Term)
	if err != nil {
		return nil, 0, err
	}
	return term.Committee, term.Leader, nil
}

func (v verifier) verifyReport(report *protocol.VoteReport) error {
	committee, leader, err := v.state.FindVoters(report.Block)
	if err != nil {
		return err
	}
	network := v.state.Network
	if len(report.Delays) > 0 {
		keys := []crypto.BLSPublicKey{v.state.Validators[leader].VotingKey}
		if err := v.bls.Verify(keys, network.DelayReportMessage(report.Block, report.Delays), report.LeaderSignature); err != nil {
			return fmt.Errorf("delays of leader %d: %w", leader, err)
		}
	}
	return committee.VerifyCertificate(v.bls, network.ShardVoteMessage(report.Block), &report.Votes, 1)
}

func (v verifier) verifyReady(ready *protocol.ReadyCertificate) error {
	committee, err := findNextCommittee(v.state, ready)
	if err != nil {
		return err
	}
	return committee.VerifyCertificate(v.bls, v.state.Network.ReadyMessage(ready.Epoch, ready.Shard), &ready.Certificate, 1)
}

// verifySeed does not use v.bls: threshold signatures exist only in the real scheme.
func (v verifier) verifySeed(seed *crypto.BLSSignature) error {
	if seed == nil {
		return nil
	}
	if v.state.Beacon == nil {
		return errors.New("seed precedes the first beacon key")
	}
	return verifyBeaconSignature(v.state, v.state.Beacon.GroupKey, v.state.Epoch+1, *seed)
}

// Filter returns the items of body that are not yet recorded and can still apply, now or later.
func (s *State) Filter(body *protocol.RootBody) *protocol.RootBody {
	pending := &protocol.RootBody{
		Headers:    filterItems(s, body.Headers, isHeaderPending),
		Reports:    filterItems(s, body.Reports, isReportPending),
		Ready:      filterItems(s, body.Ready, isReadyPending),
		Operations: filterItems(s, body.Operations, isOperationPending),
	}
	if body.Seed != nil && isSeedNeeded(s, body.Seed) {
		pending.Seed = body.Seed
	}
	return pending
}

func filterItems[T any](s *State, items []T, isPending func(*State, T) bool) (pending []T) {
	for _, item := range items {
		if isPending(s, item) {
			pending = append(pending, item)
		}
	}
	return pending
}

func canBecomeFinal(record *ShardRecord, term protocol.TermNumber, height protocol.Height) bool {
	return height > record.Head.Height && !record.IsEnded(term)
}

func isHeaderPending(s *State, certified *protocol.CertifiedHeader) bool {
	header := &certified.Header
	record, err := findRecord(s, header.Shard)
	return err == nil && canBecomeFinal(record, header.Term, header.Height) &&
		(header.Height > record.Head.Height+1 || header.Parent == record.HeadHash)
}

func isReportPending(s *State, report *protocol.VoteReport) bool {
	record, err := findRecord(s, report.Block.Shard)
	if err != nil || len(report.Delays) > 0 && hasLeaderOtherKeys(s, report.Block) {
		return false
	}
	if index, isOpen := record.FindSample(report.Block); isOpen {
		return record.Samples[index].isExtendedBy(report)
	}
	return canBecomeFinal(record, report.Block.Term, report.Block.Height)
}

// hasLeaderOtherKeys reports whether the leader of block has replaced the key with which it led. verifyReport uses the
// current key, so a pool's result from before the replacement no longer holds, and a failure is no fault of the leader.
func hasLeaderOtherKeys(s *State, block protocol.BlockReference) bool {
	committee, leader, err := s.FindVoters(block)
	if err != nil {
		return false
	}
	seat, _ := committee.FindSeat(leader)
	return committee.Keys[seat] != s.Validators[leader].VotingKey
}

func isReadyPending(s *State, ready *protocol.ReadyCertificate) bool {
	record, err := findRecord(s, ready.Shard)
	return err == nil && ready.Epoch > s.Epoch &&
		(ready.Epoch > s.Epoch+1 || !containsSeats(record.Ready, ready.Certificate.Signers))
}
