package broadcast

import (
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
	commitment, parts := erasure.Encode(payload, selectShape(len(payload), fragmentSize, min(max(sourceCount, minSpareCount+1), MaxShares)))
	for _, part := range parts {
		shares = append(shares, Share{commitment, part})
	}
	return shares
}

// Collector decodes one payload from one share of each source. Only shares with equal commitments are
// combined, so a cheating source cannot spoil those of the others.
type Collector struct {
	commitments map[protocol.ValidatorID]erasure.Commitment
	decoders    map[erasure.Commitment]*erasure.Decoder
}

// NewCollector returns a Collector without shares.
func NewCollector() *Collector {
	return &Collector{make(map[protocol.ValidatorID]erasure.Commitment), make(map[erasure.Commitment]*erasure.Decoder)}
}

// AddShare returns the payload to which share commits, if there are enough shares of it.
func (c *Collector) AddShare(source protocol.ValidatorID, share *Share) (payload []byte, err error) {
	if _, isRepeated := c.commitments[source]; isRepeated {
		return nil, nil
	}
	c.commitments[source] = share.Commitment
	decoder := c.decoders[share.Commitment]
	if decoder == nil {
		decoder = erasure.NewDecoder(share.Commitment)
		c.decoders[share.Commitment] = decoder
	}
	if _, err := decoder.AddFragment(&share.Part); err != nil || !decoder.IsComplete() {
		return nil, err
	}
	return decoder.Decode(), nil
}

// HasShare reports whether source has sent a share with commitment.
func (c *Collector) HasShare(source protocol.ValidatorID, commitment erasure.Commitment) bool {
	return c.commitments[source] == commitment
}
