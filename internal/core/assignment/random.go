package assignment

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// Candidate is a validator with its frozen score.
type Candidate struct {
	ID protocol.ValidatorID
	reputation.Score
}

// Seed is the randomness of a draw.
type Seed protocol.Hash

// Derive returns an independent seed for each label.
func (s Seed) Derive(label uint64) Seed {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], label)
	return Seed(crypto.Sum(crypto.DomainDerivedSeed, s[:], encoded[:]))
}

// The labels keep the rules independent when they share a seed. The values are part of the protocol.
const (
	labelCohortAssignment = iota
	labelRootSample
	labelMemberOrder
)

// generator reduces the ChaCha8Rand stream to indices. The stream has a specification and the
// methods of rand.Rand have none, so only the stream may feed replicated state.
type generator struct{ stream *rand.ChaCha8 }

func newGenerator(seed Seed, label uint64) generator {
	return generator{rand.NewChaCha8(seed.Derive(label))}
}

// drawBelow returns an integer in [0, limit), with a bias below limit/2^64.
func (g generator) drawBelow(limit uint64) uint64 {
	high, _ := bits.Mul64(g.stream.Uint64(), limit)
	return high
}

// ShuffleMembers returns a copy of members in uniform order.
func ShuffleMembers(seed Seed, members []protocol.ValidatorID) []protocol.ValidatorID {
	order := slices.Clone(members)
	shufflePrefix(newGenerator(seed, labelMemberOrder), order, len(order))
	return order
}

// shufflePrefix moves a uniform sample of count values, in uniform order, to the start of values.
func shufflePrefix[T any](g generator, values []T, count int) {
	for index := range count {
		other := index + int(g.drawBelow(uint64(len(values)-index)))
		values[index], values[other] = values[other], values[index]
	}
}
