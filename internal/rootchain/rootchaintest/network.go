// Package rootchaintest owns fixtures for tests that need a root chain without running consensus: a
// genesis with its keys, signed root items, and final updates. Misuse of a fixture panics.
package rootchaintest

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/salvora/salvora/internal/crypto"
	"github.com/salvora/salvora/internal/crypto/cryptotest"
	"github.com/salvora/salvora/internal/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// maxBeaconHolders keeps the threshold signatures, which are always real, cheap.
const maxBeaconHolders = 16

// Network is a genesis with every validator's secret keys. A test that has its own genesis can fill
// the fields itself.
type Network struct {
	Genesis      *protocol.Genesis
	BLS          crypto.BLS
	VotingKeys   []*crypto.BLSSecretKey // Indexed by ValidatorID.
	BeaconShares []*crypto.BLSSecretKey // Indexed by ValidatorID, and nil for a validator without a share.
}

// NewNetwork returns the development network that seed determines. It uses cryptotest.NewFastBLS and
// zero shard roots; the caller may change BLS and Genesis before it calls NewChain.
func NewNetwork(seed uint64, validatorCount int, parameters protocol.Parameters) *Network {
	var keySeed [32]byte
	binary.BigEndian.PutUint64(keySeed[:], seed)
	holderCount := min(validatorCount, maxBeaconHolders)
	beacon := protocol.BeaconKey{Threshold: protocol.ShardQuorum(holderCount)}
	groupKey, shares, err := crypto.DealThresholdKey(rand.NewChaCha8(keySeed), beacon.Threshold, holderCount)
	panicOnError(err)
	beacon.GroupKey = groupKey
	for id, share := range shares {
		beacon.Holders.Members = append(beacon.Holders.Members, protocol.ValidatorID(id))
		beacon.Holders.Keys = append(beacon.Holders.Keys, share.Public())
	}
	parameters.Development = true
	n := &Network{
		Genesis: &protocol.Genesis{
			Version: protocol.GenesisVersion, Timestamp: hosttest.StartTime, Parameters: parameters, Beacon: beacon,
			Shards: make([]protocol.GenesisShard, parameters.ShardCount),
		},
		BLS:          cryptotest.NewFastBLS(),
		BeaconShares: append(shares, make([]*crypto.BLSSecretKey, validatorCount-holderCount)...),
	}
	for id := range validatorCount {
		binary.BigEndian.PutUint64(keySeed[8:], uint64(id)+1)
		key := crypto.NewBLSSecretKey(keySeed)
		n.VotingKeys = append(n.VotingKeys, key)
		n.Genesis.Validators = append(n.Genesis.Validators, protocol.ValidatorInfo{
			Identity: crypto.NewSigningKey(keySeed).Public(), VotingKey: key.Public(), Possession: key.ProvePossession(),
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
	signatures := make([]crypto.BLSSignature, len(signers))
	for index, id := range signers {
		seat, isMember := committee.FindSeat(id)
		if !isMember {
			panic(fmt.Sprintf("signer %d is not a member of the committee", id))
		}
		seats.Set(seat)
		signatures[index] = n.BLS.Sign(n.VotingKeys[id], message)
	}
	signature, err := n.BLS.Aggregate(signatures)
	panicOnError(err)
	return protocol.Certificate{Signers: seats, Signature: signature}
}

// SignSeed returns the beacon's signature that seeds the assignment of epoch.
func (n *Network) SignSeed(epoch protocol.Epoch) *crypto.BLSSignature {
	beacon, message := &n.Genesis.Beacon, n.Genesis.NetworkID().BeaconMessage(epoch)
	indices, shares := make([]int, beacon.Threshold), make([]crypto.BLSSignature, beacon.Threshold)
	for index := range indices {
		indices[index], shares[index] = index, n.BeaconShares[beacon.Holders.Members[index]].Sign(message)
	}
	signature, err := crypto.RecoverThresholdSignature(indices, shares)
	panicOnError(err)
	return &signature
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}
