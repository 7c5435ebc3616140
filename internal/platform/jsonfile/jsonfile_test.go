package jsonfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodeAcceptsOnlyOneObjectWithKnownFields(t *testing.T) {
	var value struct{ Count int }
	require.NoError(t, Decode([]byte("\uFEFF{\"Count\": 3}\r\n"), &value))
	require.Equal(t, 3, value.Count)
	for text, expectedError := range map[string]string{`{"Size": 1}`: `unknown field "Size"`, "{}{}": "trailing data", "": "EOF"} {
		require.ErrorContains(t, Decode([]byte(text), &value), expectedError)
	}
}
