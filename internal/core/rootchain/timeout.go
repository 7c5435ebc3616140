package rootchain

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

// TimeoutVoters names the validators whose votes on one protocol.Timeout count.
type TimeoutVoters struct {
	Committee *protocol.Committee
	Leader    protocol.ValidatorID // Of the term.
	reason    protocol.TimeoutReason
}

// GetQuorum returns the number of votes that a certificate needs. The leader's own TimeoutFault is a resignation.
func (v TimeoutVoters) GetQuorum(hasLeaderVoted bool) int {
	if v.reason == protocol.TimeoutFault && hasLeaderVoted {
		return 1
	}
	return protocol.TimeoutQuorum(v.Committee.Size())
}

// FindTimeoutVoters fails with ErrUnknownCommittee unless timeout can change s.
func (s *State) FindTimeoutVoters(timeout protocol.Timeout) (TimeoutVoters, error) {
	record, err := findRecord(s, timeout.Shard)
	if err != nil {
		return TimeoutVoters{}, err
	}
	term, isOpen := &record.Term, true
	switch timeout.Reason {
	case protocol.TimeoutSlow:
		isOpen = record.Nominee == nil && record.Successor == nil
	case protocol.TimeoutHandover, protocol.TimeoutDecline:
		isOpen = record.Nominee != nil
	}
	if !isOpen || timeout.Term != term.Number || timeout.Expiry <= s.Timestamp {
		return TimeoutVoters{}, fmt.Errorf("%w: term %d of shard %d is not open to a %v vote with expiry %d",
			ErrUnknownCommittee, timeout.Term, timeout.Shard, timeout.Reason, timeout.Expiry)
	}
	voters := TimeoutVoters{term.Committee, term.Leader, timeout.Reason}
	if timeout.Reason.IsNomineeVote() {
		voters.Committee = newCommittee(s.Validators, []protocol.ValidatorID{record.Nominee.ID})
	}
	return voters, nil
}

func applyTimeout(t *transition, timeout *protocol.TimeoutCertificate) error {
	// Voters verify signatures on the parent state, which lacks the terms and nominees that this block adds.
	verified, err := t.parent.FindTimeoutVoters(timeout.Timeout)
	if err != nil {
		return err
	}
	s, signers := t.state, timeout.Certificate.Signers
	voters, err := s.FindTimeoutVoters(timeout.Timeout)
	if err != nil {
		return err
	}
	if !slices.Equal(voters.Committee.Members, verified.Committee.Members) {
		return fmt.Errorf("%w: this block has already replaced the nominee of shard %d", ErrUnknownCommittee, timeout.Shard)
	}
	if err := voters.Committee.CheckSigners(signers, voters.GetQuorum(matchSeats(voters.Committee, signers)(voters.Leader))); err != nil {
		return fmt.Errorf("%d timeout votes for term %d of shard %d: %w", signers.Count(), timeout.Term, timeout.Shard, err)
	}
	switch record := t.editRecord(timeout.Shard); timeout.Reason {
	case protocol.TimeoutFault:
		forceTermEnd(s, record, signers)
	case protocol.TimeoutSlow:
		if canReturnToStandby(s, record, signers) { // A handover would wait for the slow leader's closing block.
			replaceTerm(s, record, signers, reputation.Counts{InterruptedTerms: 1}) // Two colluders can cause these votes, so they cost nothing.
			break
		}
		record.removeStandby(voters.Leader)
		nominateSuccessor(s, record, 0)
	case protocol.TimeoutHandover:
		announceSuccessor(s, record, record.Nominee.ID)
	case protocol.TimeoutDecline:
		declineNomination(s, record)
	}
	return nil
}

// CanRecordTimeout reports whether a block that extends s could hold timeout. It checks no signature.
func CanRecordTimeout(s *State, timeout *protocol.TimeoutCertificate) bool {
	return applyTimeout(newTransition(s, s.lastView+1, s.Timestamp+1), timeout) == nil
}

func (v verifier) verifyTimeout(timeout *protocol.TimeoutCertificate) error {
	voters, err := v.state.FindTimeoutVoters(timeout.Timeout)
	if err != nil {
		return err
	}
	return voters.Committee.VerifyCertificate(v.bls, v.state.Network.TimeoutMessage(timeout.Timeout), &timeout.Certificate, 1)
}

func isTimeoutPending(s *State, timeout *protocol.TimeoutCertificate) bool {
	_, err := s.FindTimeoutVoters(timeout.Timeout)
	return err == nil
}
