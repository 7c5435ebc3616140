package protocol_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

func TestCompactTransitionsSendEachKeyOnce(t *testing.T) {
	longtest.SkipIfShort(t)
	const validatorCount, rootSize, epochCount, pageSize = 4000, 600, 336, 64
	source := rand.NewChaCha8([32]byte{})
	random, keys := rand.New(source), make([]crypto.BLSPublicKey, validatorCount)
	for id := range keys {
		_, _ = source.Read(keys[id][:])
	}
	clear(keys[7][:]) // Its tag stands for no key.
	cache := protocol.KeyCache{}
	for _, maxSize := range []int{700_000, 320_000} { // With an empty cache, and then with a full one.
		var tags protocol.KeyTags
		size := 0
		for epoch := range epochCount {
			if epoch%pageSize == 0 {
				tags = cache.GetTags()
			}
			_, _ = source.Read(keys[8+epoch][:]) // A validator changes its key.
			transition := &protocol.EpochTransition{Proof: protocol.RootProof{Certificate: protocol.Certificate{Signers: protocol.NewBitmap(rootSize)}}}
			for _, id := range slices.Sorted(slices.Values(random.Perm(validatorCount)[:rootSize])) {
				transition.Next.Members, transition.Next.Keys = append(transition.Next.Members, protocol.ValidatorID(id)), append(transition.Next.Keys, keys[id])
			}
			compact := codec.Clone(tags.Compact(transition))
			expanded, err := cache.Expand(protocol.NetworkID{1}, compact)
			require.NoError(t, err)
			require.Equal(t, transition.Next.Hash(), expanded.Next.Hash())
			require.Equal(t, protocol.NetworkID{1}, expanded.Proof.Header.Network)
			size += codec.MeasureSize(compact)
		}
		require.Less(t, size, maxSize+35_000, "with the changed keys")
	}
	_, err := cache.Expand(protocol.NetworkID{1}, &protocol.CompactTransition{Members: protocol.Bitmap{1}, KeySeats: protocol.Bitmap{1}})
	require.ErrorIs(t, err, protocol.ErrInvalidProof)
}
