package protocol

import (
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/platform/codec"
)

// maxListedClaims exceeds what a message could hold in full. A repeated claim takes one byte, and 56 in memory.
const maxListedClaims = MaxMessageSize / len(Hash{})

// repeatTable codes a new value as 0 and its encoding, and a repeated one as its number, counted from 1.
// A nil table codes each value plainly.
type repeatTable[T comparable] struct {
	values  []T
	numbers map[T]int
}

// reuseMemory returns an empty table in the memory of t, which may be the zero value.
func (t *repeatTable[T]) reuseMemory() repeatTable[T] {
	if t.numbers == nil {
		t.numbers = make(map[T]int)
	}
	clear(t.numbers)
	return repeatTable[T]{t.values[:0], t.numbers}
}

// codeNumber reports whether value is new. The caller must then code it, and pass it to addValue.
func (t *repeatTable[T]) codeNumber(c *codec.Codec, value *T) (isNew bool) {
	if t == nil {
		return true
	}
	number := 0
	if !c.IsDecoding() {
		number = t.numbers[*value]
	}
	if codec.Enum(c, &number, len(t.values)); number > 0 && number <= len(t.values) && c.IsDecoding() {
		*value = t.values[number-1]
	}
	return number == 0
}

func (t *repeatTable[T]) addValue(c *codec.Codec, value T) {
	if t != nil && !t.insertValue(value) {
		c.Failf("repeated value %v is not coded as its number", value)
	}
}

func (t *repeatTable[T]) insertValue(value T) (isNew bool) {
	if isNew = t.numbers[value] == 0; isNew {
		t.values = append(t.values, value)
		t.numbers[value] = len(t.values)
	}
	return isNew
}

func codeHash(c *codec.Codec, hash *Hash, table *repeatTable[Hash]) {
	if table.codeNumber(c, hash) {
		hash.Code(c)
		table.addValue(c, *hash)
	}
}

// headerListCoder codes the headers of a root body without what they share. Every destination repeats the claims
// of a source's block, and a header repeats most of its parent.
type headerListCoder struct {
	networks repeatTable[NetworkID]
	hashes   repeatTable[Hash]
	claims   repeatTable[CreditClaim]
	previous *ShardHeader

	claimCount int
}

// maxRecycledValues keeps the tables of an oversized list, which are slow to clear, out of headerListCoders.
const maxRecycledValues = 1 << 12

// headerListCoders recycles tables. It carries no state from one use to the next.
var headerListCoders = sync.Pool{New: func() any { return new(headerListCoder) }}

func codeHeaderList(c *codec.Codec, headers *[]*CertifiedHeader) {
	coder := headerListCoders.Get().(*headerListCoder)
	*coder = headerListCoder{networks: coder.networks.reuseMemory(), hashes: coder.hashes.reuseMemory(), claims: coder.claims.reuseMemory()}
	codec.ListFunc(c, headers, MaxRootBodyItems, coder.codeItem)
	if len(coder.networks.values)+len(coder.hashes.values)+len(coder.claims.values) <= maxRecycledValues {
		headerListCoders.Put(coder)
	}
}

func (l *headerListCoder) codeItem(c *codec.Codec, pointer **CertifiedHeader) {
	if c.IsDecoding() {
		*pointer = new(CertifiedHeader)
	}
	item := *pointer
	l.codeHeader(c, &item.Header)
	codec.ListFunc(c, &item.Claims.Listed, MaxShards, func(c *codec.Codec, claim *CreditClaim) {
		if l.claims.codeNumber(c, claim) {
			claim.Code(c)
			l.claims.addValue(c, *claim)
		}
	})
	if l.claimCount += len(item.Claims.Listed); c.IsDecoding() && l.claimCount > maxListedClaims {
		c.Failf("%d listed claims exceed the limit of %d", l.claimCount, maxListedClaims)
	}
	c.Bytes(&item.Claims.Recorded, MaxShards)
	item.codeCertificate(c)
}

func (l *headerListCoder) codeHeader(c *codec.Codec, header *ShardHeader) {
	if l.networks.codeNumber(c, &header.Network) {
		header.Network.Code(c)
		l.networks.addValue(c, header.Network)
	}
	parent := l.previous
	l.previous = header
	isChild := parent != nil && parent.Shard == header.Shard
	c.Bool(&isChild)
	if !isChild || parent == nil {
		header.codeFields(c, &l.hashes)
	} else {
		l.hashes.insertValue(parent.Hash())
		difference := xorCounters(*header, parent)
		if difference.codeFields(c, &l.hashes); c.IsDecoding() {
			*header = xorCounters(difference, parent)
		}
	}
	if expected := parent != nil && parent.Shard == header.Shard; isChild != expected {
		c.Failf("header of shard %d has child flag %t, expected %t", header.Shard, isChild, expected)
	}
}

// xorCounters makes small numbers of the counters that change little since parent. It is its own inverse.
func xorCounters(header ShardHeader, parent *ShardHeader) ShardHeader {
	header.Height ^= parent.Height
	header.RootHeight ^= parent.RootHeight
	header.Timestamp ^= parent.Timestamp
	header.Sent, header.Cursors = xorPositions(header.Sent, parent.Sent), xorPositions(header.Cursors, parent.Cursors)
	return header
}

func xorPositions(positions, previous []Position) []Position {
	positions = slices.Clone(positions)
	for index := range min(len(positions), len(previous)) {
		positions[index] ^= previous[index]
	}
	return positions
}
