package protocol

import (
	"sync"

	"github.com/salvora/salvora/internal/platform/codec"
)

const (
	// maxListedClaims exceeds what a message could hold in full. A repeated claim takes one byte, and 56 in memory.
	maxListedClaims = MaxMessageSize / len(Hash{})
	// maxRecycledClaims keeps the table of an oversized list, which is slow to clear, out of headerListCoders.
	maxRecycledClaims = 1 << 12
)

// headerListCoder codes the headers of a root body. Every destination repeats the claims of a source's block, so it codes
// a new claim as 0 and its encoding, and a repeated one as its number, counted from 1.
type headerListCoder struct {
	claims      []CreditClaim
	numbers     map[CreditClaim]int
	listedCount int
}

// headerListCoders recycles tables. It carries no state from one use to the next.
var headerListCoders = sync.Pool{New: func() any { return &headerListCoder{numbers: map[CreditClaim]int{}} }}

func codeHeaderList(c *codec.Codec, headers *[]*CertifiedHeader) {
	coder := headerListCoders.Get().(*headerListCoder)
	codec.ListFunc(c, headers, MaxRootBodyItems, coder.codeItem)
	if len(coder.claims) <= maxRecycledClaims {
		clear(coder.numbers)
		coder.claims, coder.listedCount = coder.claims[:0], 0
		headerListCoders.Put(coder)
	}
}

func (l *headerListCoder) codeItem(c *codec.Codec, pointer **CertifiedHeader) {
	if c.IsDecoding() {
		*pointer = new(CertifiedHeader)
	}
	item := *pointer
	if c.Bytes(&item.Difference, maxHeaderDifferenceSize); len(item.Difference) > 0 {
		codec.Uint(c, &item.Header.Shard)
	} else {
		item.Header.Code(c)
	}
	codec.ListFunc(c, &item.Claims.Listed, MaxShards, l.codeClaim)
	if l.listedCount += len(item.Claims.Listed); c.IsDecoding() && l.listedCount > maxListedClaims {
		c.Failf("%d listed claims exceed the limit of %d", l.listedCount, maxListedClaims)
	}
	c.Bytes(&item.Claims.Recorded, MaxShards)
	item.codeCertificate(c)
}

func (l *headerListCoder) codeClaim(c *codec.Codec, claim *CreditClaim) {
	number := 0
	if !c.IsDecoding() {
		number = l.numbers[*claim]
	}
	switch codec.Enum(c, &number, len(l.claims)); {
	case number == 0:
		if claim.Code(c); l.numbers[*claim] != 0 {
			c.Failf("repeated claim %v is not coded as its number", *claim)
		}
		l.claims = append(l.claims, *claim)
		l.numbers[*claim] = len(l.claims)
	case c.IsDecoding() && c.IsValid():
		*claim = l.claims[number-1]
	}
}
