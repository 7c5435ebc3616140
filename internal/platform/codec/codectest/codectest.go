// Package codectest owns the checks that every codec.Value must pass.
package codectest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/jsonfile"
)

// Fuzz checks that decoding a T never panics, and that input which decodes encodes back to the same
// bytes. Each seed must decode; the corpus holds it whole, truncated and with a trailing byte.
func Fuzz[T any, P codec.Pointer[T]](f *testing.F, seeds ...*T) {
	f.Helper()
	f.Add([]byte{})
	for index, seed := range seeds {
		data := codec.Encode(P(seed))
		require.NoError(f, codec.Decode(data, P(new(T))), "seed %d", index)
		f.Add(data)
		f.Add(data[:len(data)/2])
		f.Add(append(data, 0))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		value := P(new(T))
		if err := codec.Decode(data, value); err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
			return
		}
		require.Equal(t, string(data), string(codec.Encode(value)), "encoding is not canonical")
	})
}

// RequireVectors requires that the JSON file at path holds actual. With shouldUpdate, it first rewrites the file.
func RequireVectors(t *testing.T, path string, actual map[string]string, shouldUpdate bool) {
	t.Helper()
	data, err := jsonfile.Encode(actual)
	require.NoError(t, err)
	if shouldUpdate {
		require.NoError(t, os.WriteFile(path, data, 0o644))
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(data))
}
