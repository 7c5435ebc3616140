package rootchain

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// findOpenKey returns NextBeacon if it has number and can still change.
func findOpenKey(s *State, number protocol.KeyNumber) (*BeaconKey, error) {
	if key := s.NextBeacon; key != nil && key.Number == number && !key.IsConfirmed {
		return key, nil
	}
	return nil, fmt.Errorf("beacon key %d is not being generated", number)
}

// KeyDealing is a holder's contribution to a beacon key.
type KeyDealing struct {
	Number protocol.KeyNumber
	// HoldersHash keeps out the dealings of a lost chain, whose key had other holders. Their shares would ban the dealer.
	HoldersHash protocol.Hash
	Dealing     *crypto.Dealing
}

// Code implements codec.Value.
func (a *KeyDealing) Code(c *codec.Codec) {
	codec.Uint(c, &a.Number)
	a.HoldersHash.Code(c)
	codec.Required(c, &a.Dealing)
}

func (*KeyDealing) getKind() protocol.OperationKind { return kindKeyDealing }

// IsKeyDealing reports whether operation claims to hold a KeyDealing.
func IsKeyDealing(operation *protocol.Operation) bool { return operation.Kind == kindKeyDealing }

func (a *KeyDealing) checkState(s *State, sender protocol.ValidatorID) error {
	key, err := findOpenKey(s, a.Number)
	switch {
	case err != nil:
		return err
	case key.IsDealt || !key.Holders.HasMember(sender) || slices.Contains(key.Dealers, sender) || s.Validators[sender].Penalty.IsBanned:
		return fmt.Errorf("beacon key %d takes no dealing from validator %d", a.Number, sender)
	case a.HoldersHash != key.Holders.Hash():
		return fmt.Errorf("dealing is for holders %s, expected %s", a.HoldersHash, key.Holders.Hash())
	case len(a.Dealing.Commitments) != key.GetThreshold() || len(a.Dealing.MaskedShares) != key.Holders.Size():
		return fmt.Errorf("dealing has %d commitments and %d shares, expected %d and %d",
			len(a.Dealing.Commitments), len(a.Dealing.MaskedShares), key.GetThreshold(), key.Holders.Size())
	}
	return nil
}

// verifyProof checks what keeps the key secret, which must not depend on a timely KeyComplaint. The
// holders check the shares.
func (a *KeyDealing) verifyProof(s *State, _ crypto.BLS, sender protocol.ValidatorID) error {
	return a.Dealing.VerifyPossession(s.Network.DealingMessage(a.Number, sender))
}

func (a *KeyDealing) applyTo(t *transition, sender protocol.ValidatorID) {
	key := t.editNextBeacon()
	key.Dealers, key.Dealings = append(key.Dealers, sender), append(key.Dealings, a.Dealing)
	if len(key.Dealings) == key.GetThreshold() {
		key.IsDealt, key.changed = true, t.state.now
	}
}

// KeyComplaint proves that Dealer gave the sender an invalid share. It removes the dealing and bans Dealer.
type KeyComplaint struct {
	Number   protocol.KeyNumber
	Dealer   protocol.ValidatorID
	Evidence crypto.BLSPublicKey
}

// Code implements codec.Value.
func (a *KeyComplaint) Code(c *codec.Codec) {
	codec.Uint(c, &a.Number)
	codec.Uint(c, &a.Dealer)
	a.Evidence.Code(c)
}

func (*KeyComplaint) getKind() protocol.OperationKind { return kindKeyComplaint }

// FindAccusedDealer returns the dealer of operation, if it is a KeyComplaint that applies to s. It verifies no proof.
func (s *State) FindAccusedDealer(operation *protocol.Operation) (dealer protocol.ValidatorID, isFound bool) {
	if operation.Kind != kindKeyComplaint {
		return 0, false
	}
	action, err := decodeOperation(s, operation)
	if err != nil {
		return 0, false
	}
	return action.(*KeyComplaint).Dealer, true
}

func (a *KeyComplaint) checkState(s *State, sender protocol.ValidatorID) error {
	key, err := findOpenKey(s, a.Number)
	if err == nil && (!key.Holders.HasMember(sender) || !slices.Contains(key.Dealers, a.Dealer)) {
		return fmt.Errorf("beacon key %d has no share from validator %d for validator %d", a.Number, a.Dealer, sender)
	}
	return err
}

func (a *KeyComplaint) verifyProof(s *State, _ crypto.BLS, sender protocol.ValidatorID) error {
	key := s.NextBeacon
	seat, _ := key.Holders.FindSeat(sender)
	dealing := key.Dealings[slices.Index(key.Dealers, a.Dealer)]
	return dealing.VerifyComplaint(s.Network.DealingMessage(a.Number, a.Dealer), seat, key.Holders.Keys[seat], a.Evidence)
}

func (a *KeyComplaint) applyTo(t *transition, _ protocol.ValidatorID) {
	key := t.editNextBeacon()
	index := slices.Index(key.Dealers, a.Dealer)
	key.Dealers, key.Dealings = slices.Delete(key.Dealers, index, index+1), slices.Delete(key.Dealings, index, index+1)
	offense{offender: a.Dealer, isBanning: true}.applyTo(t)
}

// KeyConfirmation is a new key's signature of its KeyConfirmationMessage, which shows that it works (S14).
type KeyConfirmation struct {
	Number       protocol.KeyNumber
	DealingCount int // Of the key that signed. A complaint changes the key, but not its number.
	Signature    crypto.BLSSignature
}

// Code implements codec.Value.
func (a *KeyConfirmation) Code(c *codec.Codec) {
	codec.Uint(c, &a.Number)
	codec.Uint(c, &a.DealingCount)
	a.Signature.Code(c)
}

func (*KeyConfirmation) getKind() protocol.OperationKind { return kindKeyConfirmation }

func (a *KeyConfirmation) checkState(s *State, _ protocol.ValidatorID) error {
	key, err := findOpenKey(s, a.Number)
	switch {
	case err != nil:
		return err
	case !IsKeyConfirmationDue(s):
		return fmt.Errorf("beacon key %d still takes dealings or complaints", a.Number)
	case a.DealingCount != len(key.Dealings):
		return fmt.Errorf("confirmation covers %d dealings of beacon key %d, expected %d", a.DealingCount, a.Number, len(key.Dealings))
	}
	return nil
}

func (a *KeyConfirmation) verifyProof(s *State, _ crypto.BLS, _ protocol.ValidatorID) error {
	groupKey, err := s.NextBeacon.ComputeGroupKey()
	if err != nil {
		return err
	}
	return crypto.VerifyThresholdSignature(groupKey, s.Network.KeyConfirmationMessage(a.Number), a.Signature)
}

func (*KeyConfirmation) applyTo(t *transition, _ protocol.ValidatorID) {
	key := t.editNextBeacon()
	key.GroupKey, _ = key.ComputeGroupKey() // verifyProof refuses a block for which this fails.
	key.IsConfirmed = true
}
