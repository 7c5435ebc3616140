// Package erasure owns the Reed-Solomon coding of a payload into fragments, each of which verifies alone
// against one commitment.
package erasure

import (
	"fmt"
	"math/bits"

	"github.com/klauspost/reedsolomon"
	"golang.org/x/sys/cpu"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
)

const (
	// MaxFragments keeps a set of fragment indices within an IndexSet.
	MaxFragments = 64
	// MaxPayloadSize bounds Commitment.Size.
	MaxPayloadSize = 8 << 20
)

// IndexSet has bit i set for the fragment at index i.
type IndexSet uint64

// Has reports whether index is in the set.
func (s IndexSet) Has(index int) bool { return s>>index&1 == 1 }

// Count returns the number of indices in the set.
func (s IndexSet) Count() int { return bits.OnesCount64(uint64(s)) }

// Shape describes a code: any RequiredCount of its FragmentCount fragments decode the payload.
type Shape struct {
	RequiredCount, FragmentCount int
}

// Commitment binds the fragments of one payload. It does not prove that they form a valid code, so
// different subsets may decode differently, and the payload must authenticate itself.
type Commitment struct {
	Root crypto.Hash
	Size int // of the payload
	Shape
}

// Code implements codec.Value.
func (m *Commitment) Code(c *codec.Codec) {
	m.Root.Code(c)
	codec.Enum(c, &m.Size, MaxPayloadSize)
	codec.Enum(c, &m.RequiredCount, MaxFragments)
	codec.Enum(c, &m.FragmentCount, MaxFragments)
	if m.Size == 0 || m.RequiredCount == 0 || m.RequiredCount >= m.FragmentCount {
		c.Failf("payload size %d and required count %d must be positive, and fragment count %d higher", m.Size, m.RequiredCount, m.FragmentCount)
	}
}

func (m Commitment) getFragmentSize() int { return (m.Size + m.RequiredCount - 1) / m.RequiredCount }

func (s Shape) newCoder() reedsolomon.Encoder {
	// The library's own feature detection ignores GODEBUG, which switches off all other AVX-512 code.
	coder, err := reedsolomon.New(s.RequiredCount, s.FragmentCount-s.RequiredCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false),
		reedsolomon.WithAVX512(cpu.X86.HasAVX512F))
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
	c.Bytes(&f.Data, MaxPayloadSize)
}

// Encode splits a non-empty payload into fragments. It may overwrite the spare
// capacity of payload, and the fragments alias it.
func Encode(payload []byte, shape Shape) (Commitment, []Fragment) {
	commitment := Commitment{Size: len(payload), Shape: shape}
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
	if fragment.Path.Count != m.FragmentCount || len(fragment.Data) != m.getFragmentSize() {
		return fmt.Errorf("fragment is one of %d with %d bytes, expected one of %d with %d",
			fragment.Path.Count, len(fragment.Data), m.FragmentCount, m.getFragmentSize())
	}
	return fragment.Path.Verify(crypto.Sum(crypto.DomainFragment, fragment.Data), m.Root)
}

// Decoder collects the fragments of one commitment.
type Decoder struct {
	commitment Commitment
	fragments  []*Fragment // by index
	held       IndexSet
}

// NewDecoder returns a Decoder without fragments.
func NewDecoder(commitment Commitment) *Decoder {
	return &Decoder{commitment: commitment, fragments: make([]*Fragment, commitment.FragmentCount)}
}

// AddFragment verifies and retains fragment, and reports whether it was the last one that Decode needs.
func (d *Decoder) AddFragment(fragment *Fragment) (hasCompleted bool, err error) {
	if err := d.commitment.Verify(fragment); err != nil {
		return false, err
	}
	wasComplete := d.IsComplete()
	d.fragments[fragment.Path.Index] = fragment
	d.held |= 1 << fragment.Path.Index
	return d.IsComplete() && !wasComplete, nil
}

// GetHeld returns the indices of the added fragments.
func (d *Decoder) GetHeld() IndexSet { return d.held }

// GetFragment returns the fragment at index, or nil.
func (d *Decoder) GetFragment(index int) *Fragment { return d.fragments[index] }

// IsComplete reports whether the fragments suffice for Decode.
func (d *Decoder) IsComplete() bool { return d.held.Count() >= d.commitment.RequiredCount }

// Decode returns a new copy of the payload. The decoder must be complete.
func (d *Decoder) Decode() []byte {
	size := d.commitment.getFragmentSize()
	payload, parts := make([]byte, size*d.commitment.RequiredCount), make([][]byte, len(d.fragments))
	for index, fragment := range d.fragments {
		if index < d.commitment.RequiredCount {
			parts[index] = payload[index*size:][:0:size] // The coder reconstructs a missing part in place.
			if fragment != nil {
				parts[index] = append(parts[index], fragment.Data...)
			}
		} else if fragment != nil {
			parts[index] = fragment.Data
		}
	}
	requireSuccess(d.commitment.newCoder().ReconstructData(parts))
	return payload[:d.commitment.Size]
}
