package protocol

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/trie"
)

// MaxPayeeProofAge is the number of root blocks, from its own, at which a PayeeProof is valid.
const MaxPayeeProofAge = 32

// HeadState is what a PayeeProof needs of one shard's head at one root block.
type HeadState struct {
	StateRoot Hash
	// Settled has, by source, the position below which the staged credits are confirmed. A missing element is 0.
	Settled []Position
}

// GetHeadState returns the HeadState at the root block of p, which must prove a head.
func (p *HeaderProof) GetHeadState() HeadState {
	head := HeadState{StateRoot: p.Header.StateRoot}
	for source := range ShardID(len(p.Header.Cursors)) {
		head.Settled = append(head.Settled, p.GetSettledPosition(source))
	}
	return head
}

// PayeeProof shows whether Payee has an account or a settled credit at RootHeight, under the head of the shard that
// then owns its slot.
type PayeeProof struct {
	Payee      Address
	RootHeight RootHeight
	Exists     bool
	Summary    StateSummary
	// Record proves that the accounts table has a record of Payee if Inbox is nil, and otherwise that it has none.
	Record trie.Proof
	Inbox  *InboxProof
}

// Code implements codec.Value.
func (p *PayeeProof) Code(c *codec.Codec) {
	p.Payee.Code(c)
	codec.Uint(c, &p.RootHeight)
	c.Bool(&p.Exists)
	p.Summary.Code(c)
	p.Record.CodePath(c)
	codec.Optional(c, &p.Inbox)
}

// VerifyPaths checks Record and Inbox against Summary. VerifyHead completes the verification.
func (p *PayeeProof) VerifyPaths() error {
	key := p.Payee.AccountKey()
	hasRecord, err := p.Record.VerifyMembership(TableAccounts.GetLayout(), p.Summary.Tables[TableAccounts], key[:])
	switch {
	case err != nil:
		return fmt.Errorf("%w of payee %s: %w", ErrInvalidProof, p.Payee, err)
	case hasRecord != (p.Inbox == nil):
		return fmt.Errorf("%w of payee %s: expected either a record or an inbox proof", ErrInvalidProof, p.Payee)
	case hasRecord:
		return nil
	}
	return p.Inbox.verifyBucket(&p.Summary, p.Payee)
}

// VerifyHead checks Summary and Exists against head, that of the payee's shard at RootHeight.
func (p *PayeeProof) VerifyHead(head HeadState) error {
	if root := p.Summary.Hash(); root != head.StateRoot {
		return fmt.Errorf("%w of payee %s: state root is %s, expected %s", ErrInvalidProof, p.Payee, root, head.StateRoot)
	}
	if expected := p.DeriveExists(head); p.Exists != expected {
		return fmt.Errorf("%w of payee %s: exists is %t, expected %t", ErrInvalidProof, p.Payee, p.Exists, expected)
	}
	return nil
}

// DeriveExists returns the value of Exists that head implies.
func (p *PayeeProof) DeriveExists(head HeadState) bool {
	return p.Inbox == nil || slices.ContainsFunc(p.Inbox.Bucket, func(credit StagedCredit) bool {
		return credit.Payee == p.Payee && int(credit.Source) < len(head.Settled) && credit.Position < head.Settled[credit.Source]
	})
}
