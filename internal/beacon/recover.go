package beacon

import (
	"github.com/salvora/salvora/internal/crypto"
	"github.com/salvora/salvora/protocol"
)

type heldShare struct {
	seat       int
	signature  crypto.BLSSignature
	isVerified bool
}

// recoverSeed returns the group's signature of message from at least key.Threshold shares. If too few
// of them are valid, it returns nil and the valid ones.
//
// Without an invalid share it costs one pairing check. Otherwise it checks the shares one by one: an
// aggregate check would pass two invalid shares whose errors cancel.
func recoverSeed(bls crypto.BLS, key *protocol.BeaconKey, message []byte, shares []heldShare) (*crypto.BLSSignature, []heldShare) {
	if seed := interpolateSeed(bls, key, message, shares[:key.Threshold]); seed != nil {
		return seed, nil
	}
	var valid []heldShare
	for _, share := range shares {
		holderKey := key.Holders.Keys[share.seat : share.seat+1]
		if !share.isVerified && bls.Verify(holderKey, message, share.signature) != nil {
			continue
		}
		share.isVerified = true
		if valid = append(valid, share); len(valid) == key.Threshold {
			return interpolateSeed(bls, key, message, valid), nil
		}
	}
	return nil, valid
}

// interpolateSeed returns the signature that shares determine, or nil if the group key rejects it.
func interpolateSeed(bls crypto.BLS, key *protocol.BeaconKey, message []byte, shares []heldShare) *crypto.BLSSignature {
	seats, signatures := make([]int, len(shares)), make([]crypto.BLSSignature, len(shares))
	for index, share := range shares {
		seats[index], signatures[index] = share.seat, share.signature
	}
	seed, err := crypto.RecoverThresholdSignature(seats, signatures)
	if err != nil || bls.Verify([]crypto.BLSPublicKey{key.GroupKey}, message, seed) != nil {
		return nil
	}
	return &seed
}
