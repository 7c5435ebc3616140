package apitest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/client/reader"
)

// NewReader returns a reader that is closed when the test ends.
func NewReader(t testing.TB, options reader.Options) *reader.Reader {
	t.Helper()
	r, err := reader.New(options)
	require.NoError(t, err)
	t.Cleanup(r.Close)
	return r
}

// NewClient returns a client that closes when the test ends.
func NewClient(t testing.TB, options client.Options) *client.Client {
	t.Helper()
	c, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}
