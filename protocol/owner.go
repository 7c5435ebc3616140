package protocol

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// GetOwner returns the account that gets the validator's rewards and bond, and whose key signs an OwnerApproval.
func (v *ValidatorInfo) GetOwner() Address { return cmp.Or(v.Owner, v.Identity) }

// OwnerApproval is an owner's consent to the exit of a validator, or to the replacement of its keys. It depends on no state
// of the network, so it can be signed offline, and a thief of the online keys cannot invalidate it.
type OwnerApproval struct {
	Owner    Address
	Identity Address
	// NewIdentity is zero for an exit.
	NewIdentity Address
	ValidUntil  Timestamp
	Signature   [64]byte
}

// Code implements codec.Value.
func (a *OwnerApproval) Code(c *codec.Codec) {
	a.codeSignedFields(c)
	c.Fixed(a.Signature[:])
}

func (a *OwnerApproval) codeSignedFields(c *codec.Codec) {
	c.Version("owner approval", 1)
	a.Owner.Code(c)
	a.Identity.Code(c)
	a.NewIdentity.Code(c)
	codec.Uint(c, &a.ValidUntil)
}

// IsExit reports whether a approves an exit.
func (a *OwnerApproval) IsExit() bool { return a.NewIdentity == Address{} }

// Sign sets Owner and Signature.
func (a *OwnerApproval) Sign(network NetworkID, owner *SigningKey) {
	a.Owner = owner.Public()
	a.Signature = owner.Sign(network.encodeMessage(messageOwnerApproval, a.codeSignedFields))
}

// Verify checks Signature.
func (a *OwnerApproval) Verify(network NetworkID) error {
	if !crypto.VerifySignature(a.Owner, network.encodeMessage(messageOwnerApproval, a.codeSignedFields), a.Signature) {
		return fmt.Errorf("the approval is not signed by %s for network %s", a.Owner, network)
	}
	return nil
}

// OwnerRequest carries an OwnerApproval to the root chain. The other fields are set only for a replacement of keys.
type OwnerRequest struct {
	OwnerApproval
	VotingKey  crypto.BLSPublicKey
	Possession crypto.BLSSignature
	// Both new keys sign, so that an owner cannot take those of another operator.
	IdentitySignature [64]byte
	VotingSignature   crypto.BLSSignature
}

// Code implements codec.Value.
func (r *OwnerRequest) Code(c *codec.Codec) {
	if r.codeAcceptedFields(c); !r.IsExit() {
		c.Fixed(r.IdentitySignature[:])
		r.VotingSignature.Code(c)
	}
}

func (r *OwnerRequest) codeAcceptedFields(c *codec.Codec) {
	if r.OwnerApproval.Code(c); !r.IsExit() {
		r.VotingKey.Code(c)
		r.Possession.Code(c)
	}
}

// NewKeyReplacement returns the request that installs identity and voting, with their signatures.
func NewKeyReplacement(network NetworkID, approval OwnerApproval, identity *SigningKey, voting *crypto.BLSSecretKey) *OwnerRequest {
	r := &OwnerRequest{OwnerApproval: approval, VotingKey: voting.Public(), Possession: voting.ProvePossession()}
	message := network.encodeMessage(messageNewKeys, r.codeAcceptedFields)
	r.IdentitySignature, r.VotingSignature = identity.Sign(message), voting.Sign(message)
	return r
}

// Verify checks everything that needs no state.
func (r *OwnerRequest) Verify(network NetworkID) error {
	if err := r.OwnerApproval.Verify(network); err != nil || r.IsExit() {
		return err
	}
	message := network.encodeMessage(messageNewKeys, r.codeAcceptedFields)
	if !crypto.VerifySignature(r.NewIdentity, message, r.IdentitySignature) {
		return errors.New("the replacement of keys is not signed by the new identity key")
	}
	if err := crypto.VerifyPossession(r.VotingKey, r.Possession); err != nil {
		return err
	}
	if err := crypto.NewBLS().Verify([]crypto.BLSPublicKey{r.VotingKey}, message, r.VotingSignature); err != nil {
		return fmt.Errorf("the replacement of keys is not signed by the new voting key: %w", err)
	}
	return nil
}
