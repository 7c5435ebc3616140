package archive

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/knownbug"
)

func TestLostBlockIsPrunedDespiteOneFalseHolder(t *testing.T) {
	f := newFixture(t, 10)
	query := f.findRemoteQuery()
	for id := range f.nodes {
		f.replaceDisk(id)
	}
	f.runRounds(200)
	require.Nil(t, f.fetchSegment(query))

	f.nodes[2].isClaimingSegments = true
	var fetchErrors error
	for range 32 {
		_, err := f.fetchOnce(query)
		fetchErrors = errors.Join(fetchErrors, err)
	}
	knownbug.Expect(t, "merchant-6", func(t testing.TB) { require.ErrorIs(t, fetchErrors, ErrNotFound) })
}
