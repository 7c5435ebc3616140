package adversary_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Root leaders are never excluded, so each such run costs a view timeout of half a RootTimeout.
func TestRootLeadersThatNeverProposeCostOneViewTimeout(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, options{behaviors: []string{"never-propose"}})
	n.runUntil(func() bool { return n.getRoot().Epoch > 0 }, time.Minute)
	require.True(t, slices.ContainsFunc(n.getRoot().Assignment.RootLeaders, n.isColluder))
	require.Less(t, n.runPayments(40*time.Second), n.Genesis.Parameters.RootTimeout)
}
