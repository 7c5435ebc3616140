package broadcast

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/protocol"
)

// MaxShares is the number of sources among which a payload is divided at most.
const MaxShares = 9

// Share is one source's fragment of a payload that all sources hold. Nobody signs its commitment, so the
// payload must authenticate itself.
type Share struct {
	Commitment erasure.Commitment
	Part       erasure.Fragment
}

// Code implements codec.Value.
func (s *Share) Code(c *codec.Codec) {
	s.Commitment.Code(c)
	s.Part.Code(c)
}

// EncodeShares returns the same shares on each of sourceCount possible sources. A small payload has fewer than MaxShares.
func EncodeShares(payload []byte, fragmentSize, sourceCount int) (shares []Share) {
	payload = compressPayload(payload)
	commitment, parts := erasure.Encode(payload, selectShape(len(payload), fragmentSize, min(max(sourceCount, minSpareCount+1), MaxShares)))
	for _, part := range parts {
		shares = append(shares, Share{commitment, part})
	}
	return shares
}

// maxSharesPerSource lets a source replace the payload that it expected with the one that became final.
const maxSharesPerSource = 2

// Collector decodes one payload from the shares of several sources. Only shares with equal commitments are
// combined, so a cheating source cannot spoil those of the others.
type Collector struct {
	commitments map[protocol.ValidatorID][]erasure.Commitment
	decoders    map[erasure.Commitment]*erasure.Decoder
}

// NewCollector returns a Collector without shares.
func NewCollector() *Collector {
	return &Collector{make(map[protocol.ValidatorID][]erasure.Commitment), make(map[erasure.Commitment]*erasure.Decoder)}
}

// AddShare stores share, unless source has sent one with its commitment or has reached maxSharesPerSource.
func (c *Collector) AddShare(source protocol.ValidatorID, share *Share) error {
	if len(c.commitments[source]) == maxSharesPerSource || c.HasShare(source, share.Commitment) {
		return nil
	}
	c.commitments[source] = append(c.commitments[source], share.Commitment)
	decoder := c.decoders[share.Commitment]
	if decoder == nil {
		decoder = erasure.NewDecoder(share.Commitment)
		c.decoders[share.Commitment] = decoder
	}
	_, err := decoder.AddFragment(&share.Part)
	return err
}

// DecodePayload returns the payload of commitment, or nil if there are too few shares of it. It is empty if they are malformed.
func (c *Collector) DecodePayload(commitment erasure.Commitment) []byte {
	decoder := c.decoders[commitment]
	if decoder == nil || !decoder.IsComplete() {
		return nil
	}
	if payload, err := DecompressPayload(decoder.Decode()); err == nil && payload != nil {
		return payload
	}
	return []byte{}
}

// HasShare reports whether source has sent a share with commitment.
func (c *Collector) HasShare(source protocol.ValidatorID, commitment erasure.Commitment) bool {
	return slices.Contains(c.commitments[source], commitment)
}
