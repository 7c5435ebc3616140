// Package erasure owns the Reed-Solomon coding of a payload into fragments, each of which verifies alone
// against one commitment.
package erasure

import (
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
)

const (
	// GroupSize fragments carry the data of all but one, so a code expands its payload by a quarter.
	GroupSize = 5
	// MaxGroups keeps a set of fragment indices within an IndexSet.
	MaxGroups = 12
	// MaxPayloadSize bounds Commitment.Size.
	MaxPayloadSize = 8 << 20
)

// IndexSet has bit i set for the fragment at index i.
type IndexSet uint64

// Has reports whether index is in the set.
func (s IndexSet) Has(index int) bool { return s>>index&1 == 1 }

// Commitment binds the fragments of one payload. It does not prove that they form a valid code, so
// different subsets may decode differently, and the payload must authenticate itself.
type Commitment struct {
	Root       crypto.Hash
	Size       int // of the payload
	GroupCount int
}

// Code implements codec.Value.
func (m *Commitment) Code(c *codec.Codec) {
	m.Root.Code(c)
	codec.Enum(c, &m.Size, MaxPayloadSize)
	codec.Enum(c, &m.GroupCount, MaxGroups)
	if m.Size == 0 || m.GroupCount == 0 {
		c.Failf("payload size %d and group count %d must be positive", m.Size, m.GroupCount)
	}
}

// CountFragments returns the number of all fragments.
func (m Commitment) CountFragments() int { return m.GroupCount * GroupSize }

// CountRequired returns the number of fragments from which the payload decodes.
func (m Commitment) CountRequired() int { return m.GroupCount * (GroupSize - 1) }

func (m Commitment) getFragmentSize() int {
	return (m.Size + m.CountRequired() - 1) / m.CountRequired()
}

func (m Commitment) newCoder() reedsolomon.Encoder {
	coder, err := reedsolomon.New(m.CountRequired(), m.GroupCount, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	requireSuccess(err)
	return coder
}

// requireSuccess takes an error of the coder, which only unchecked counts or sizes could cause.
func requireSuccess(err error) {
	if err != nil {
		panic(fmt.Sprintf("erasure: %v", err))
	}
}

// Fragment is one part of a payload's code. Its index is Path.Index.
type Fragment struct {
	Path merkle.Path
	Data []byte
}

// Code implements codec.Value.
func (f *Fragment) Code(c *codec.Codec) {
	f.Path.Code(c)
	c.Bytes(&f.Data, MaxPayloadSize/(GroupSize-1))
}

// Encode splits a non-empty payload into groupCount groups of fragments. It may overwrite the spare
// capacity of payload, and the fragments alias it.
func Encode(payload []byte, groupCount int) (Commitment, []Fragment) {
	commitment := Commitment{Size: len(payload), GroupCount: groupCount}
	coder := commitment.newCoder()
	parts, err := coder.Split(payload)
	requireSuccess(err)
	requireSuccess(coder.Encode(parts))
	hashes := make([]crypto.Hash, len(parts))
	for index, data := range parts {
		hashes[index] = crypto.Sum(crypto.DomainFragment, data)
	}
	tree, fragments := merkle.NewTree(hashes), make([]Fragment, len(parts))
	for index, data := range parts {
		fragments[index] = Fragment{Path: tree.Prove(index), Data: data}
	}
	commitment.Root = tree.Root()
	return commitment, fragments
}

// Verify checks that fragment belongs to the commitment.
func (m Commitment) Verify(fragment *Fragment) error {
	if fragment.Path.Count != m.CountFragments() || len(fragment.Data) != m.getFragmentSize() {
		return fmt.Errorf("fragment is one of %d with %d bytes, expected one of %d with %d",
			fragment.Path.Count, len(fragment.Data), m.CountFragments(), m.getFragmentSize())
	}
	return fragment.Path.Verify(crypto.Sum(crypto.DomainFragment, fragment.Data), m.Root)
}

// Decoder collects the fragments of one commitment.
type Decoder struct {
	commitment Commitment
	parts      [][]byte // by index; nil once the payload is decoded
	added      IndexSet
	addedCount int
}

// NewDecoder returns a Decoder without fragments.
func NewDecoder(commitment Commitment) *Decoder {
	return &Decoder{commitment: commitment, parts: make([][]byte, commitment.CountFragments())}
}

// GetAdded returns the indices of the fragments that the decoder has used.
func (d *Decoder) GetAdded() IndexSet { return d.added }

// IsComplete reports whether AddFragment has returned the payload.
func (d *Decoder) IsComplete() bool { return d.parts == nil }

// AddFragment takes a fragment that has passed Verify. If this one completes the payload, it returns the
// payload, which overwrites buffer if it fits.
func (d *Decoder) AddFragment(fragment *Fragment, buffer []byte) (payload []byte) {
	index := fragment.Path.Index
	if d.IsComplete() || d.added.Has(index) {
		return nil
	}
	d.parts[index], d.added, d.addedCount = fragment.Data, d.added|1<<index, d.addedCount+1
	if d.addedCount < d.commitment.CountRequired() {
		return nil
	}
	requireSuccess(d.commitment.newCoder().ReconstructData(d.parts))
	payload = slices.Grow(buffer[:0], d.addedCount*len(fragment.Data))
	for _, part := range d.parts[:d.addedCount] {
		payload = append(payload, part...)
	}
	d.parts = nil
	return payload[:d.commitment.Size]
}
