package protocol

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
)

// maxHeaderDifferenceSize exceeds the encoding of any valid header.
const maxHeaderDifferenceSize = 1 << 20

// differenceCoder codes the fields of a header against those of its parent, or plainly if isPlain.
type differenceCoder struct {
	*codec.Codec
	isPlain bool
}

// codeCounter codes value minus base, modulo the range of T.
func codeCounter[T ~uint16 | ~uint32 | ~uint64](c differenceCoder, value *T, base T) {
	difference := *value - base
	if codec.Uint(c.Codec, &difference); c.IsDecoding() {
		*value = base + difference
	}
}

// codeIfChanged takes one byte for a value that equals base.
func codeIfChanged[T comparable, P codec.Pointer[T]](c differenceCoder, value, base P) {
	isChanged := c.isPlain || *value != *base
	if !c.isPlain {
		c.Bool(&isChanged)
	}
	if isChanged {
		value.Code(c.Codec)
	} else if c.IsDecoding() {
		*value = *base
	}
}

// codePositions follows each difference of 0 with the number of further unchanged positions, which then take no bytes.
func (c differenceCoder) codePositions(list *[]Position, base []Position) {
	if c.isPlain {
		codec.UintList(c.Codec, list, MaxShards)
		return
	}
	count := len(*list)
	if codec.Enum(c.Codec, &count, MaxShards); c.IsDecoding() && c.IsValid() {
		*list = make([]Position, count)
		copy(*list, base)
	}
	getBase := func(index int) Position {
		if index < len(base) {
			return base[index]
		}
		return 0
	}
	for index, positions := 0, *list; index < count && c.IsValid(); index++ {
		if codeCounter(c, &positions[index], getBase(index)); positions[index] != getBase(index) {
			continue
		}
		unchangedCount := 0
		for next := index + 1; !c.IsDecoding() && next < count && positions[next] == getBase(next); next++ {
			unchangedCount++
		}
		codec.Enum(c.Codec, &unchangedCount, count-index-1)
		index += unchangedCount
	}
}

// headerDifference is the encoding of CertifiedHeader.Difference.
type headerDifference struct{ header, parent *ShardHeader }

// Code implements codec.Value.
func (d headerDifference) Code(c *codec.Codec) {
	d.header.codeFields(differenceCoder{Codec: c}, d.parent)
}

// SubtractParent returns h as a root block lists it. h must be the child of parent.
func (h *CertifiedHeader) SubtractParent(parent *ShardHeader) *CertifiedHeader {
	return &CertifiedHeader{
		Header: ShardHeader{Shard: h.Header.Shard}, Difference: codec.Encode(headerDifference{&h.Header, parent}), Claims: h.Claims, Certificate: h.Certificate,
	}
}

// AddParent is the inverse of SubtractParent. It returns h if that has no Difference. findRootID returns the RootID at a
// height of the recording chain, so the certificate of a header with another one does not verify.
func (h *CertifiedHeader) AddParent(parent *ShardHeader, parentHash Hash, findRootID func(RootHeight) RootID) (*CertifiedHeader, error) {
	if len(h.Difference) == 0 {
		return h, nil
	}
	complete := &CertifiedHeader{Header: ShardHeader{Network: parent.Network, Shard: parent.Shard, Parent: parentHash}, Claims: h.Claims, Certificate: h.Certificate}
	if err := codec.Decode(h.Difference, headerDifference{&complete.Header, parent}); err != nil {
		return nil, fmt.Errorf("difference from shard %d height %d: %w", parent.Shard, parent.Height, err)
	}
	complete.Header.RootID = findRootID(complete.Header.RootHeight)
	return complete, nil
}
