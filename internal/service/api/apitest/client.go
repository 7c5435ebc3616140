package apitest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
)

// NewClient returns a client that closes when the test ends.
func NewClient(t testing.TB, options client.Options) *client.Client {
	t.Helper()
	c, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}
