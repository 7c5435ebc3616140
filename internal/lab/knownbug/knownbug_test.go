package knownbug

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExpectPassesOnlyForAnOpenBugWithinItsBound(t *testing.T) {
	pass, fail := func(testing.TB) {}, func(t testing.TB) { require.Fail(t, "planted") }
	for name, checks := range map[string]Checks{
		"open":                {Fixed: fail, Bound: pass},
		"fixed":               {Fixed: pass, Bound: pass},
		"worse":               {Fixed: fail, Bound: fail},
		"no bound":            {Fixed: fail},
		"no check of the fix": {Bound: pass},
	} {
		outer := &failureRecorder{TB: t}
		Expect(outer, "N0", checks)
		require.Equal(t, name != "open", outer.Failed(), name)
	}
}
