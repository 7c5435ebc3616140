package beacon_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// signFlag is the bit of a compressed point's first byte that negates the point.
const signFlag = 0x20

func (f *fixture) signAction(sender protocol.ValidatorID, action rootchain.Action) *protocol.RootBody {
	return &protocol.RootBody{Operations: []*protocol.Operation{f.NewSigner(sender).SignOperation(f.State.NewOperation(action))}}
}

// commitAction returns the error with which a root member refuses action, or commits it.
func (f *fixture) commitAction(sender protocol.ValidatorID, action rootchain.Action) error {
	body := f.signAction(sender, action)
	err := f.State.VerifySignatures(f.BLS, body)
	if err == nil {
		f.Commit(body)
	}
	return err
}

// commitAllButLastDealing returns the last dealer of the first key, with a valid dealing.
func (f *fixture) commitAllButLastDealing() (dealer protocol.ValidatorID, dealing *crypto.Dealing) {
	f.Commit(&protocol.RootBody{})
	key := f.State.NextBeacon
	for seat := range key.GetThreshold() {
		if seat > 0 {
			require.NoError(f.t, f.commitAction(dealer, &rootchain.KeyDealing{HoldersHash: f.State.NextBeacon.Holders.Hash(), Dealing: dealing}))
		}
		var err error
		dealer = key.Holders.Members[seat]
		dealing, err = crypto.NewDealing([32]byte{byte(seat)}, f.State.Network.DealingMessage(0, dealer), key.GetThreshold(), key.Holders.Keys)
		require.NoError(f.t, err)
	}
	return dealer, dealing
}

// No complaint is recorded here, as if a faulty root leader had omitted them.
func TestS14LastDealerCannotChooseTheGroupKey(t *testing.T) {
	f, rogueKey := newFixture(t), crypto.NewBLSSecretKey([32]byte{0xff})
	dealer, dealing := f.commitAllButLastDealing()
	terms := []*crypto.Dealing{{Commitments: []crypto.BLSPublicKey{rogueKey.Public()}}}
	for _, honest := range f.State.NextBeacon.Dealings {
		negated := honest.Commitments[0]
		negated[0] ^= signFlag
		terms = append(terms, &crypto.Dealing{Commitments: []crypto.BLSPublicKey{negated}})
	}
	difference, err := crypto.SumCommitments(terms, 1)
	require.NoError(t, err)

	dealing.Commitments[0] = difference.GetGroupKey()
	dealingErr := f.commitAction(dealer, &rootchain.KeyDealing{HoldersHash: f.State.NextBeacon.Holders.Hash(), Dealing: dealing})
	groupKey, err := f.State.NextBeacon.ComputeGroupKey()
	require.NoError(t, err)
	require.NotEqual(t, rogueKey.Public(), groupKey, "the dealer alone can sign for the group")
	require.ErrorContains(t, dealingErr, "proof of the dealt secret")

	dealing.Commitments[0] = crypto.BLSPublicKey{}
	require.ErrorIs(t, f.commitAction(dealer, &rootchain.KeyDealing{HoldersHash: f.State.NextBeacon.Holders.Hash(), Dealing: dealing}), crypto.ErrInvalidBLSKey)
}

// A confirmation that stayed pending would fail verification, and pools would block its honest sender.
func TestS14ComplaintMakesAnEarlierConfirmationObsolete(t *testing.T) {
	f := newFixture(t)
	dealer, dealing := f.commitAllButLastDealing()
	dealing.MaskedShares[0][31] ^= 1
	require.NoError(t, f.commitAction(dealer, &rootchain.KeyDealing{HoldersHash: f.State.NextBeacon.Holders.Hash(), Dealing: dealing}))
	f.Advance(epochDuration / 4)
	key := f.State.NextBeacon
	holder := key.Holders.Members[0]
	confirmation := f.signAction(holder, &rootchain.KeyConfirmation{DealingCount: len(key.Dealings)})
	require.NotEmpty(t, f.State.Filter(confirmation).Operations)

	_, evidence := dealing.OpenShare(f.State.Network.DealingMessage(0, dealer), 0, f.VotingKeys[holder])
	require.NoError(t, f.commitAction(holder, &rootchain.KeyComplaint{Dealer: dealer, Evidence: evidence}))
	require.Empty(t, f.State.Filter(confirmation).Operations)
}
