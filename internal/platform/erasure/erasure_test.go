package erasure_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/erasure"
)

func TestAnyRequiredSubsetDecodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		payload := rapid.SliceOfN(rapid.Byte(), 1, 500).Draw(t, "payload")
		commitment, fragments := erasure.Encode(slices.Clone(payload), rapid.IntRange(1, erasure.MaxGroups).Draw(t, "groupCount"))
		decoder := erasure.NewDecoder(commitment)
		for index, fragment := range rapid.Permutation(fragments).Draw(t, "fragments") {
			require.NoError(t, commitment.Verify(&fragment))
			var expected []byte
			if index+1 == commitment.CountRequired() {
				expected = payload
			}
			require.Equal(t, expected, decoder.AddFragment(&fragment, nil))
			require.Nil(t, decoder.AddFragment(&fragment, nil))
		}
	})
}

func TestAlteredFragmentIsRefused(t *testing.T) {
	payload := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	commitment, fragments := erasure.Encode(payload, 2)
	for name, alter := range map[string]func(*erasure.Fragment){
		"data":  func(f *erasure.Fragment) { f.Data[0]++ },
		"size":  func(f *erasure.Fragment) { f.Data = f.Data[1:] },
		"index": func(f *erasure.Fragment) { f.Path.Index++ },
		"count": func(f *erasure.Fragment) { f.Path.Count++ },
	} {
		fragment := codec.Clone(&fragments[3])
		alter(fragment)
		require.Error(t, commitment.Verify(fragment), name)
	}
}
