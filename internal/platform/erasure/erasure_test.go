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
		shape := erasure.Shape{FragmentCount: rapid.IntRange(2, erasure.MaxFragments).Draw(t, "fragmentCount")}
		shape.RequiredCount = rapid.IntRange(1, shape.FragmentCount-1).Draw(t, "requiredCount")
		commitment, fragments := erasure.Encode(slices.Clone(payload), shape)
		decoder := erasure.NewDecoder(commitment)
		for index, fragment := range rapid.Permutation(fragments).Draw(t, "fragments") {
			for _, expectsCompletion := range []bool{index+1 == shape.RequiredCount, false} {
				hasCompleted, err := decoder.AddFragment(&fragment)
				require.NoError(t, err)
				require.Equal(t, expectsCompletion, hasCompleted)
			}
			if index+1 >= shape.RequiredCount {
				require.Equal(t, payload, decoder.Decode())
			}
		}
	})
}

func TestAlteredFragmentIsRefused(t *testing.T) {
	payload := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	commitment, fragments := erasure.Encode(payload, erasure.Shape{RequiredCount: 8, FragmentCount: 10})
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
