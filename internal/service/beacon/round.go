package beacon

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// round is the progress toward one threshold signature.
type round struct {
	subject      Subject
	key          *rootchain.BeaconKey
	message      []byte
	ownShare     *Share
	received     protocol.Bitmap // A holder's first share stands, even if it proves invalid.
	shares       []heldShare
	isRecovering bool
	signature    *crypto.BLSSignature
}

type heldShare struct {
	seat       int
	signature  crypto.BLSSignature
	isVerified bool
}

// startRecovery interpolates the signature in the background, if there are enough shares.
func (r *round) startRecovery(loop host.Host, onRecovered func()) {
	if r.signature != nil || r.isRecovering || len(r.shares) < r.key.GetThreshold() {
		return
	}
	var signature *crypto.BLSSignature
	shares := r.shares
	r.isRecovering, r.shares = true, nil
	loop.RunBackground(func() { signature, shares = recoverSignature(r.key, r.message, shares) }, func() {
		r.isRecovering, r.signature, r.shares = false, signature, slices.Concat(shares, r.shares)
		if signature != nil {
			onRecovered()
		}
	})
}

// getConfirmation requires the signature of a confirmation's round.
func (r *round) getConfirmation() *rootchain.KeyConfirmation {
	return &rootchain.KeyConfirmation{Number: r.key.Number, DealingCount: r.subject.DealingCount, Signature: *r.signature}
}

// recoverSignature returns the group's signature of message from at least a threshold of shares. If too
// few of them are valid, it returns nil and the valid ones.
//
// Without an invalid share it costs one pairing check. Otherwise it checks the shares one by one: an
// aggregate check would pass two invalid shares whose errors cancel.
func recoverSignature(key *rootchain.BeaconKey, message []byte, shares []heldShare) (*crypto.BLSSignature, []heldShare) {
	threshold := key.GetThreshold()
	if signature := interpolateSignature(key, message, shares[:threshold]); signature != nil {
		return signature, nil
	}
	polynomial, err := crypto.SumCommitments(key.Dealings, threshold)
	if err != nil {
		return nil, nil // No honest holder signs until a complaint has removed the malformed dealing.
	}
	var valid []heldShare
	for _, share := range shares {
		if !share.isVerified && crypto.VerifyThresholdSignature(polynomial.GetShareKey(share.seat), message, share.signature) != nil {
			continue
		}
		share.isVerified = true
		if valid = append(valid, share); len(valid) == threshold {
			return interpolateSignature(key, message, valid), nil
		}
	}
	return nil, valid
}

// interpolateSignature returns the signature that shares determine, or nil if the group key rejects it.
func interpolateSignature(key *rootchain.BeaconKey, message []byte, shares []heldShare) *crypto.BLSSignature {
	seats, signatures := make([]int, len(shares)), make([]crypto.BLSSignature, len(shares))
	for index, share := range shares {
		seats[index], signatures[index] = share.seat, share.signature
	}
	groupKey, keyErr := key.ComputeGroupKey()
	signature, err := crypto.RecoverThresholdSignature(seats, signatures)
	if keyErr != nil || err != nil || crypto.VerifyThresholdSignature(groupKey, message, signature) != nil {
		return nil
	}
	return &signature
}
