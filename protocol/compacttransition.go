package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

const (
	keyTagSize = 4
	// MaxKeyTags bounds the validators whose cached keys a reader can name, so that its request stays small.
	MaxKeyTags = 16384
)

// CompactTransition is an EpochTransition without the voting keys that its reader has. The header commits to the whole
// committee, so a wrong cached key makes the expansion fail to verify.
type CompactTransition struct {
	Proof   RootProof // Its encoding omits Header.Network and Header.NextCommittee, which the reader supplies.
	Members Bitmap    // By ValidatorID. The seats of a root committee are in that order.
	// Keys holds, in seat order, those of the seats in KeySeats.
	KeySeats Bitmap // Empty if Keys is.
	Keys     []crypto.BLSPublicKey
}

// Code implements codec.Value.
func (t *CompactTransition) Code(c *codec.Codec) {
	t.Proof.CodeCompact(c)
	c.Bytes((*[]byte)(&t.Members), getBitmapSize(MaxValidators))
	t.KeySeats.Code(c)
	codec.List(c, &t.Keys, MaxCommitteeSize)
}

// KeyTags holds, by ValidatorID, the last 4 bytes of each voting key that a reader has, or zeros.
type KeyTags []byte

func getKeyTag(key *crypto.BLSPublicKey) []byte { return key[len(key)-keyTagSize:] }

// hasKey is false for a key whose tag is zero.
func (k KeyTags) hasKey(id ValidatorID, key *crypto.BLSPublicKey) bool {
	tag := k[min(int(id)*keyTagSize, len(k)):]
	return len(tag) >= keyTagSize && binary.BigEndian.Uint32(tag) != 0 && slices.Equal(tag[:keyTagSize], getKeyTag(key))
}

func (k *KeyTags) addKey(id ValidatorID, key *crypto.BLSPublicKey) {
	*k = append(*k, make([]byte, max((int(id)+1)*keyTagSize-len(*k), 0))...)
	copy((*k)[int(id)*keyTagSize:], getKeyTag(key))
}

// Compact returns transition for the reader, and adds the keys that the result gives it.
func (k *KeyTags) Compact(transition *EpochTransition) *CompactTransition {
	next := &transition.Next
	compact := &CompactTransition{Proof: transition.Proof, Members: NewBitmap(int(slices.Max(next.Members)) + 1), KeySeats: NewBitmap(next.Size())}
	for seat, id := range next.Members {
		if compact.Members.Set(int(id)); !k.hasKey(id, &next.Keys[seat]) {
			compact.KeySeats.Set(seat)
			compact.Keys = append(compact.Keys, next.Keys[seat])
			k.addKey(id, &next.Keys[seat])
		}
	}
	if len(compact.Keys) == 0 {
		compact.KeySeats = nil
	}
	return compact
}

// KeyCache holds the voting keys of a reader of CompactTransitions.
type KeyCache map[ValidatorID]crypto.BLSPublicKey

// GetTags returns the KeyTags of the cache.
func (c KeyCache) GetTags() (tags KeyTags) {
	for id, key := range c {
		if id < MaxKeyTags {
			tags.addKey(id, &key)
		}
	}
	return tags
}

// Expand adds the keys of compact to the cache, and returns its unverified transition.
func (c KeyCache) Expand(network NetworkID, compact *CompactTransition) (*EpochTransition, error) {
	if seatCount := compact.Members.Count(); seatCount > MaxCommitteeSize || compact.KeySeats.Count() != len(compact.Keys) {
		return nil, fmt.Errorf("%w: a compact transition has %d seats, and %d keys for %d of them", ErrInvalidProof, seatCount, len(compact.Keys), compact.KeySeats.Count())
	}
	transition, keys := &EpochTransition{Proof: compact.Proof}, compact.Keys
	next := &transition.Next
	for id := range ValidatorID(8 * len(compact.Members)) {
		if !compact.Members.Has(int(id)) {
			continue
		}
		if compact.KeySeats.Has(next.Size()) {
			c[id], keys = keys[0], keys[1:]
		}
		next.Members, next.Keys = append(next.Members, id), append(next.Keys, c[id])
	}
	transition.Proof.Header.Network, transition.Proof.Header.NextCommittee = network, next.Hash()
	return transition, nil
}
