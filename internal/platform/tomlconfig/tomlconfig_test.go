package tomlconfig

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorQuotesNoLine(t *testing.T) {
	err := Decode([]byte("{\n  \"seed\": \"secret\"\n}\n"), new(struct{}))
	require.ErrorContains(t, err, "line 1, column 1")
	require.NotContains(t, err.Error(), "secret")
}
