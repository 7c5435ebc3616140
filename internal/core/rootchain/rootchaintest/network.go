// Package rootchaintest owns fixtures for tests that need a root chain without running consensus: a
// genesis with its keys, signed root items, and final updates. Misuse of a fixture panics.
package rootchaintest

import (
	"encoding/binary"
	"fmt"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

// Network is a genesis with every validator's secret keys. A test that has its own genesis can fill
// the fields itself.
type Network struct {
	Genesis      *protocol.Genesis
	BLS          crypto.BLS
	VotingKeys   []*crypto.BLSSecretKey // Indexed by ValidatorID.
	IdentityKeys []*crypto.SigningKey   // Likewise.
	// KeySums, unless it is nil, caches the sum of each list of signers' keys, with which Sign computes one signature
	// instead of one for each signer. The result is equal only under crypto.NewBLS.
	KeySums map[string]*crypto.BLSSecretKey

	beaconKeyIndex int // In VotingKeys.
}

// NewNetwork returns the development network that seed determines. It uses cryptotest.NewFastBLS and
// zero shard roots; the caller may change BLS and Genesis before it calls NewChain.
func NewNetwork(seed uint64, validatorCount int, parameters protocol.Parameters) *Network {
	var keySeed [32]byte
	binary.BigEndian.PutUint64(keySeed[:], seed)
	parameters.Development = true
	n := &Network{
		Genesis: &protocol.Genesis{
			Version: protocol.GenesisVersion, ProtocolVersion: protocol.Release{}.GetLatestVersion(), Timestamp: hosttest.StartTime, Parameters: parameters,
			Shards: make([]protocol.GenesisShard, parameters.ShardCount),
		},
		BLS: cryptotest.NewFastBLS(),
	}
	for id := range validatorCount {
		binary.BigEndian.PutUint64(keySeed[8:], uint64(id)+1)
		key := crypto.NewBLSSecretKey(keySeed)
		n.VotingKeys = append(n.VotingKeys, key)
		n.IdentityKeys = append(n.IdentityKeys, crypto.NewSigningKey(keySeed))
		n.Genesis.Validators = append(n.Genesis.Validators, protocol.ValidatorInfo{
			Identity: n.IdentityKeys[id].Public(), VotingKey: key.Public(), Possession: key.ProvePossession(),
			PeerAddress: fmt.Sprintf("validator-%d.invalid:7000", id),
		})
	}
	return n
}

// Sign returns the certificate of message by signers, which must be members of committee. Without
// signers, every member signs.
func (n *Network) Sign(committee *protocol.Committee, message []byte, signers ...protocol.ValidatorID) protocol.Certificate {
	if len(signers) == 0 {
		signers = committee.Members
	}
	seats := protocol.NewBitmap(committee.Size())
	keys := make([]*crypto.BLSSecretKey, len(signers))
	for index, id := range signers {
		seat, isMember := committee.FindSeat(id)
		if !isMember {
			panic(fmt.Sprintf("signer %d is not a member of the committee", id))
		}
		seats.Set(seat)
		keys[index] = n.VotingKeys[id]
	}
	if n.KeySums != nil {
		return protocol.Certificate{Signers: seats, Signature: n.BLS.Sign(n.sumKeys(keys), message)}
	}
	signatures := make([]crypto.BLSSignature, len(keys))
	for index, key := range keys {
		signatures[index] = n.BLS.Sign(key, message)
	}
	signature, err := n.BLS.Aggregate(signatures)
	panicOnError(err)
	return protocol.Certificate{Signers: seats, Signature: signature}
}

func (n *Network) sumKeys(keys []*crypto.BLSSecretKey) *crypto.BLSSecretKey {
	var cacheKey []byte
	for _, key := range keys {
		cacheKey = append(cacheKey, key.Bytes()...)
	}
	if n.KeySums[string(cacheKey)] == nil {
		n.KeySums[string(cacheKey)] = crypto.SumShares(keys)
	}
	return n.KeySums[string(cacheKey)]
}

// NewGenesisState returns the genesis state with a beacon key installed, so that a test needs no key
// generation before its first seed.
func (n *Network) NewGenesisState() *rootchain.State {
	state := schedule.NewGenesisState(n.Genesis)
	state.Beacon = &rootchain.BeaconKey{Holders: state.Assignment.Root, IsConfirmed: true, GroupKey: n.VotingKeys[0].Public()}
	return state
}

// SignSeed returns the signature, by the key of NewGenesisState, that seeds the assignment of epoch.
func (n *Network) SignSeed(epoch protocol.Epoch) *crypto.BLSSignature {
	return new(n.VotingKeys[n.beaconKeyIndex].Sign(n.Genesis.NetworkID().BeaconMessage(epoch)))
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

// NewSigner returns the signer of validator id.
func (n *Network) NewSigner(id protocol.ValidatorID) *voting.Signer {
	return voting.NewSigner(n.BLS, n.Genesis.NetworkID(), id, n.IdentityKeys[id], n.VotingKeys[id])
}

// NewEmptyState returns a state that has only its schedule, for a test that sets the fields it needs.
func NewEmptyState() *rootchain.State { return new(rootchain.State).WithSchedule(schedule.Rules{}) }
