package receipt

import (
	"fmt"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

const transferProofVersion = 2

var errUndecidedConflict = fmt.Errorf("%w: the outcome of another body does not exclude this transfer", protocol.ErrInvalidProof)

// Subject holds the parts of a transfer on which its status depends.
type Subject struct {
	Payer      protocol.Address
	Key        protocol.TransferKey
	BodyHash   protocol.Hash
	ValidUntil protocol.Timestamp
}

// NewSubject returns the Subject of transfer.
func NewSubject(transfer *protocol.Transfer) Subject {
	return Subject{Payer: transfer.Payer, Key: transfer.Key(), BodyHash: transfer.BodyHash(), ValidUntil: transfer.GetValidUntil()}
}

// CanExecuteAfter reports whether the subject can still execute once other, the outcome of a different
// body with its key, has been pruned (S7).
func (s *Subject) CanExecuteAfter(other *protocol.Outcome, blockTime protocol.Timestamp) bool {
	return other.BodyHash != s.BodyHash && s.ValidUntil >= blockTime && ledger.CanOutlive(s.ValidUntil, other)
}

// IsDecidedBy reports whether an outcome with the subject's key, in a block at blockTime, determines the
// subject's status. That of a different body does not if the subject can have an outcome before or after it.
func (s *Subject) IsDecidedBy(outcome *protocol.Outcome, blockTime protocol.Timestamp) bool {
	return outcome.BodyHash == s.BodyHash ||
		blockTime < s.ValidUntil.Add(ledger.ReplayGraceTime) && !s.CanExecuteAfter(outcome, blockTime)
}

// TransferProof proves a transfer's status against a final header of its payer's shard.
type TransferProof struct {
	// State proves the presence or absence of the outcome in the replay table. If it is nil, Path
	// proves that the header's own block has Outcome, which is cheaper to build and verify.
	State   *protocol.StateProof
	Outcome protocol.Outcome
	Path    merkle.Path
}

// Code implements codec.Value.
func (p *TransferProof) Code(c *codec.Codec) {
	c.Version("transfer proof", transferProofVersion)
	codec.Optional(c, &p.State)
	if p.State == nil {
		p.Outcome.Code(c)
		p.Path.Code(c)
	}
}

// Result is what a TransferProof shows.
type Result struct {
	Status Status
	Reason string
	Tokens []protocol.Token // Of a committed or rejected transfer; a rejection costs the fee.
	// Outcome is that of the transfer or, with StatusConflict, of the other body. Otherwise it is zero.
	Outcome protocol.Outcome
	// Watermark is that of the payer's slot in the state that has shown StatusPruned.
	Watermark protocol.Timestamp
}

// Verify returns the status that the proof shows for subject. The caller must have verified final.
func (p *TransferProof) Verify(final *protocol.HeaderProof, subject *Subject) (Result, error) {
	header := &final.Header
	if p.State == nil {
		if err := p.Path.Verify(p.Outcome.Hash(), header.OutcomeRoot); err != nil {
			return Result{}, fmt.Errorf("%w of outcome %s: %w", protocol.ErrInvalidProof, subject.Key, err)
		}
		return subject.ClassifyIncluded(final, &p.Outcome)
	}
	outcome, watermark, err := p.State.VerifyOutcome(header, subject.Payer, subject.Key)
	if err != nil {
		return Result{}, err
	}
	return subject.ClassifyRecord(final, outcome, watermark)
}

// ClassifyRecord returns the subject's status from its entry in the replay table, which is nil if absent. The
// caller must have verified outcome, watermark and the ownership of the payer's slot in the state of final.
func (s *Subject) ClassifyRecord(final *protocol.HeaderProof, outcome *protocol.Outcome, watermark protocol.Timestamp) (Result, error) {
	header := &final.Header
	switch {
	case outcome != nil && s.CanExecuteAfter(outcome, header.Timestamp):
		return Result{}, errUndecidedConflict
	case outcome != nil && (outcome.BodyHash == s.BodyHash || s.ValidUntil > watermark):
		return classifyOutcome(final, s, outcome), nil
	case s.ValidUntil <= watermark:
		// Absence proves nothing here: the transfer may have committed, and its id may be in use again (S7).
		reason := fmt.Sprintf("the outcomes of transfers that were valid until %d are pruned, and this one was valid until %d", watermark, s.ValidUntil)
		return Result{Status: StatusPruned, Reason: reason, Watermark: watermark}, nil
	case s.ValidUntil < header.Timestamp:
		reason := fmt.Sprintf("block time is %d, and the transfer was valid until %d", header.Timestamp, s.ValidUntil)
		return Result{Status: StatusExpired, Reason: reason}, nil
	}
	return Result{}, fmt.Errorf("%w: absence at block time %d is not final for a transfer that is valid until %d",
		protocol.ErrInvalidProof, header.Timestamp, s.ValidUntil)
}

// ClassifyIncluded returns the subject's status from outcome. The caller must have verified that the block
// of final includes outcome.
func (s *Subject) ClassifyIncluded(final *protocol.HeaderProof, outcome *protocol.Outcome) (Result, error) {
	if outcome.Key != s.Key {
		return Result{}, fmt.Errorf("%w: outcome has key %s, expected %s", protocol.ErrInvalidProof, outcome.Key, s.Key)
	}
	if !s.IsDecidedBy(outcome, final.Header.Timestamp) {
		return Result{}, errUndecidedConflict
	}
	return classifyOutcome(final, s, outcome), nil
}

func classifyOutcome(final *protocol.HeaderProof, subject *Subject, outcome *protocol.Outcome) Result {
	if outcome.BodyHash != subject.BodyHash {
		reason := fmt.Sprintf("the payer has used this id for a different transfer, with body hash %s", outcome.BodyHash)
		return Result{Status: StatusConflict, Reason: reason, Outcome: *outcome}
	}
	result := Result{Status: StatusCommitted, Tokens: protocol.GetTokens(final, outcome), Outcome: *outcome}
	if outcome.Result != protocol.ResultCommitted {
		result.Status, result.Reason = StatusRejected, outcome.Result.String()
	}
	return result
}
