package protocol

import (
	"encoding/binary"
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
)

// StagedCredit is a credit in a shard's inbox.
type StagedCredit struct {
	Source   ShardID
	Position Position // In the stream from Source.
	Payment
}

// Code implements codec.Value.
func (s *StagedCredit) Code(c *codec.Codec) {
	codec.Uint(c, &s.Source)
	codec.Uint(c, &s.Position)
	s.Payment.Code(c)
}

// InboxBucket holds the staged credits whose payees share a GetBucketIndex, by source and then by position.
type InboxBucket []StagedCredit

// Code implements codec.Value.
func (b *InboxBucket) Code(c *codec.Codec) { codec.List(c, b, MaxBlockCredits) }

// GetBucketIndex returns the index of payee's InboxBucket. bucketCount must be positive.
func GetBucketIndex(payee *Address, bucketCount int) int {
	return int(binary.BigEndian.Uint16(payee[:])) % bucketCount
}

// InboxProof proves all staged credits of one payee (S22).
type InboxProof struct {
	Bucket InboxBucket
	Path   merkle.Path // To StateSummary.InboxRoot.
}

// Code implements codec.Value.
func (p *InboxProof) Code(c *codec.Codec) {
	p.Bucket.Code(c)
	p.Path.Code(c)
}

// SumConfirmed returns the sum of payee's confirmed credits, and whether there is one. The caller must have
// verified final, and that summary is the state after its header.
func (p *InboxProof) SumConfirmed(final *HeaderProof, summary *StateSummary, payee Address) (sum Amount, found bool, err error) {
	if err := p.verifyBucket(summary, payee); err != nil {
		return 0, false, err
	}
	for _, credit := range p.Bucket {
		if credit.Payee == payee && credit.Position < final.GetSettledPosition(credit.Source) {
			sum, found = sum+credit.Amount, true
		}
	}
	return sum, found, nil
}

// verifyBucket checks that Bucket holds all staged credits of payee in the state of summary.
func (p *InboxProof) verifyBucket(summary *StateSummary, payee Address) error {
	if err := p.Path.Verify(crypto.SumEncoding(crypto.DomainInboxBucket, p.Bucket.Code), summary.InboxRoot); err != nil {
		return fmt.Errorf("%w of the staged credits: %w", ErrInvalidProof, err)
	}
	if expected := GetBucketIndex(&payee, p.Path.Count); p.Path.Index != expected {
		return fmt.Errorf("%w: inbox bucket index is %d, expected %d", ErrInvalidProof, p.Path.Index, expected)
	}
	return nil
}
