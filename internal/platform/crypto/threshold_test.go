package crypto_test

import (
	"math/big"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/crypto"
)

func TestS14EveryThresholdSubsetRecoversOneSignature(t *testing.T) {
	const threshold, count = 3, 5
	bls, message := crypto.NewBLS(), []byte("epoch")
	dealings := []*crypto.Dealing{newDealing(t, 1, threshold, count), newDealing(t, 2, threshold, count)}
	polynomial, err := crypto.SumCommitments(dealings, threshold)
	require.NoError(t, err)
	group, keys := polynomial.GetGroupKey(), make([]*crypto.BLSSecretKey, count)
	for index := range keys {
		first, _ := dealings[0].OpenShare([]byte{1}, index, newHolderKey(index))
		second, _ := dealings[1].OpenShare([]byte{2}, index, newHolderKey(index))
		keys[index] = crypto.SumShares([]*crypto.BLSSecretKey{first, second})
		require.Equal(t, polynomial.GetShareKey(index), keys[index].Public())
	}

	validSignatures := make(map[crypto.BLSSignature]bool)
	for subset := 1; subset < 1<<count; subset++ {
		var indices []int
		var shares []crypto.BLSSignature
		for index, key := range keys {
			if subset>>index&1 == 1 {
				indices, shares = append(indices, index), append(shares, key.Sign(message))
			}
		}
		signature, err := crypto.RecoverThresholdSignature(indices, shares)
		require.NoError(t, err)
		isValid := bls.Verify([]crypto.BLSPublicKey{group}, message, signature) == nil
		require.Equal(t, len(indices) >= threshold, isValid, "shares %v", indices)
		if isValid {
			validSignatures[signature] = true
		}
	}
	require.Len(t, validSignatures, 1)
}

func TestRecoverThresholdSignatureRejectsBadInput(t *testing.T) {
	share := crypto.NewBLSSecretKey([32]byte{}).Sign(nil)
	for expected, indices := range map[string][]int{
		"1 indices for 3 signature shares":       {0},
		"share index 1 is negative or repeated":  {1, 1, 2},
		"share index -1 is negative or repeated": {0, -1, 2},
		"share 2: invalid BLS signature":         {0, 1, 2},
	} {
		_, err := crypto.RecoverThresholdSignature(indices, []crypto.BLSSignature{share, share, {}})
		require.ErrorContains(t, err, expected)
	}
}

func newHolderKey(index int) *crypto.BLSSecretKey {
	return crypto.NewBLSSecretKey([32]byte{0, byte(index)})
}

func newDealing(tb testing.TB, dealer byte, threshold, count int) *crypto.Dealing {
	holders := make([]crypto.BLSPublicKey, count)
	for index := range holders {
		holders[index] = newHolderKey(index).Public()
	}
	dealing, err := crypto.NewDealing([32]byte{dealer}, []byte{dealer}, threshold, holders)
	require.NoError(tb, err)
	return dealing
}

func TestComplaintHoldsOnlyAgainstAnInvalidShare(t *testing.T) {
	context, holder := []byte{1}, newHolderKey(4)
	valid, invalid := newDealing(t, 1, 3, 5), newDealing(t, 1, 3, 5)
	invalid.MaskedShares[4][31] ^= 1
	share, evidence := invalid.OpenShare(context, 4, holder)
	require.Nil(t, share)
	require.NoError(t, invalid.VerifyComplaint(context, 4, holder.Public(), evidence))
	require.ErrorContains(t, valid.VerifyComplaint(context, 4, holder.Public(), evidence), "share 4 is valid")
	require.ErrorContains(t, valid.VerifyComplaint(context, 3, newHolderKey(3).Public(), evidence), "is not the point")

	share, evidence = valid.OpenShare([]byte{2}, 4, holder)
	require.Nil(t, share)
	require.Zero(t, evidence, "a complaint about a copied dealing unmasks the original")
}

func TestCommitmentOutsideTheSubgroupYieldsAComplaint(t *testing.T) {
	context, holder, dealing := []byte{1}, newHolderKey(4), newDealing(t, 1, 3, 5)
	var commitment bls12381.G2Affine
	_, err := commitment.SetBytes(dealing.Commitments[1][:])
	require.NoError(t, err)
	torsion := bls12381.GeneratePointNotInG2(commitment.X)
	dealing.Commitments[1] = commitment.FromJacobian(torsion.AddMixed(&commitment)).Bytes()
	share, evidence := dealing.OpenShare(context, 4, holder)
	require.Nil(t, share)
	require.NoError(t, dealing.VerifyComplaint(context, 4, holder.Public(), evidence))

	dealing.Commitments[0] = dealing.Commitments[1]
	require.ErrorIs(t, dealing.VerifyPossession(context), crypto.ErrInvalidBLSKey)
}

func BenchmarkSumConstants(b *testing.B) {
	dealings := slices.Repeat([]*crypto.Dealing{newDealing(b, 1, 55, 100)}, 55)
	for b.Loop() {
		_, err := crypto.SumCommitments(dealings, 1)
		require.NoError(b, err)
	}
}

func BenchmarkOpenShare(b *testing.B) {
	dealing, holder := newDealing(b, 1, 55, 100), newHolderKey(99)
	for b.Loop() {
		share, _ := dealing.OpenShare([]byte{1}, 99, holder)
		require.NotNil(b, share)
	}
}

// FuzzComplaintAgainstAValidShare requires that no evidence bans an honest dealer. The mask is a hash of
// the evidence, so a second encoding of the shared point would do that.
func FuzzComplaintAgainstAValidShare(f *testing.F) {
	context, holder := []byte{1}, newHolderKey(0)
	valid, invalid := newDealing(f, 1, 1, 1), newDealing(f, 1, 1, 1)
	invalid.MaskedShares[0][31] ^= 1
	_, sharedPoint := invalid.OpenShare(context, 0, holder)
	for flags := range byte(8) {
		f.Add(append([]byte{sharedPoint[0]&0x1f | flags<<5}, sharedPoint[1:]...))
	}
	unreduced := new(big.Int).SetBytes(sharedPoint[:])
	f.Add(unreduced.Add(unreduced, fp.Modulus()).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		var evidence crypto.BLSPublicKey
		copy(evidence[:], data)
		require.Error(t, valid.VerifyComplaint(context, 0, holder.Public(), evidence))
	})
}
