package knownbug

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExpectFailsOnlyOnceTheCheckPasses(t *testing.T) {
	for _, isFixed := range []bool{false, true} {
		outer := &failureRecorder{TB: t}
		Expect(outer, "N0", func(t testing.TB) { require.True(t, isFixed) })
		require.Equal(t, isFixed, outer.Failed())
	}
}
